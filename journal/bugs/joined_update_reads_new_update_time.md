# A joined UPDATE copied another target's new ON UPDATE value

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.2 and earlier builds.
- **Symptom:** `customers c LEFT JOIN orders o ... SET o.total = 0, c.seen = o.updated_at` stored the current time. MySQL stores the old one.
- **Cause:** [An unreleased fix](joined_update_reads_assigned_value.md) counted only the columns in `SET` as assigned, so it deferred no target.
- **Fix:** An `ON UPDATE` column counts as assigned after all others. That also holds in join conditions: without it, generated statements matched no plan of MySQL.
- **Test:** `TestJoinedUpdatesThatReadUpdateTime` in `test/conformance`.
