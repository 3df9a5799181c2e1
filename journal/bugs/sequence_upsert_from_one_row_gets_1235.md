# A sequence upsert from a query of one row got 1235

- **Found by:** A model that did not write the code, trying sequence idioms after the [fix for upserts](upsert_reads_final_insert_id.md).
- **Symptom:** `INSERT INTO seq SELECT 1, LAST_INSERT_ID(1) FROM DUAL ON DUPLICATE KEY UPDATE v = LAST_INSERT_ID(v + 1)` got 1235, as did seeding from `MAX(id)`. Both work at 55885d9.
- **Cause:** That fix refused every query with `FROM`, although one row has no order.
- **Fix:** The refusal comes at the query's second row, before any write; such a statement ignores `hotsplit_load_batch_rows`.
- **Still refused:** Queries in which a row that is not returned could call the function: a call outside the select list or inside a subquery, `DISTINCT`, `HAVING`, `UNION`, and `LIMIT` with `LAST_INSERT_ID()`. A first version admitted the last, and differed from MySQL 8.4 in 6 of 63 statements.
- **Test:** `TestUpsertEvaluatesInsertIDInRowOrder` in `sqlengine`.
