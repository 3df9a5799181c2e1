# An upsert read the LAST_INSERT_ID of its last row

- **Found by:** A model that did not write the code, testing the [fix for `UPDATE`](set_reads_final_insert_id.md) against MySQL 8.4.
- **Symptom:** `VALUES (1, LAST_INSERT_ID(7)), (2, LAST_INSERT_ID(8)) ON DUPLICATE KEY UPDATE v = LAST_INSERT_ID()` stored 8, 8, also at 55885d9; MySQL stores 7, 8. A later row of `VALUES` missed what the update of an earlier one had assigned.
- **Cause:** An upsert evaluated all source rows before its first update.
- **Fix:** If both parts call the function, and one assigns, each row of `VALUES` is applied before the next is evaluated. A query gets 1235 instead, [unless it has one row](sequence_upsert_from_one_row_gets_1235.md): the order of its rows depends on the partitioning.
- **Same kind, also fixed:**
  - An upsert that is applied again to reuse `AUTO_INCREMENT` values evaluated `LAST_INSERT_ID(LAST_INSERT_ID() + 1)` twice. It now restores the value first.
  - `@@last_insert_id` and `@@identity` missed an assignment of their own statement. Such a statement gets 1235.
  - `DELETE ... WHERE LAST_INSERT_ID(id)` reported an insert id to the client. It now reports 0, like MySQL.
- **Cost:** Such a `VALUES` list is no longer batched; not timed. The refusals include statements that had the right result, such as an upsert from a query without duplicates.
- **Tests:** `TestUpsertEvaluatesInsertIDInRowOrder`, `TestRepeatedUpsertRestoresInsertID`, `TestInsertIDRefusalDependsOnlyOnStatement` and `TestDeleteReportsNoInsertID` in `sqlengine`.
