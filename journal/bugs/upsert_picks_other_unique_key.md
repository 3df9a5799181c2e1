# An upsert with two duplicates updated another row than MySQL

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. The row collided in a nullable and in a `NOT NULL` unique key.
- **Cause:** Keys were searched in their stored order, in which `UNIQUE` on a column preceded all other keys. MySQL searches those without a nullable column first, and otherwise follows the text.
- **Fix:** `CREATE TABLE` keeps the order of the text. If the search order differs from the stored one, the router evaluates the upsert, so log entries keep their meaning.
- **Cost:** On such a table, concurrent upserts of one row conflict and are retried. A new table [stores its keys in search order](upsert_key_order_changes_with_nullability.md), which avoids that.
- **Test:** `upsert_keys.sql` in `test/conformance/testdata`.
