# A cached joined UPDATE kept the decision of an earlier LIMIT

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.2 and earlier builds.
- **Symptom:** A joined `UPDATE` with a derived table of `LIMIT 5` stored other values once it had run with `LIMIT 1`.
- **Cause:** [An unreleased fix](joined_update_reads_assigned_value.md) chose the first table from the limit at compile time, but a cached plan rebinds the limit.
- **Fix:** A joined `UPDATE` that reads an assigned column and has a materialized derived table is not cached.
- **Cost:** It is compiled for each execution.
- **Test:** `TestJoinedUpdatesWithRewrittenConditions` in `test/conformance`.
