# An upsert evaluated LAST_INSERT_ID(expression) twice

- **Found by:** A model that did not write the code, comparing scripted upserts with MySQL 8.4.
- **Symptom:** `c = LAST_INSERT_ID(LAST_INSERT_ID() + 1)` stored 103 and 104, where MySQL and 55885d9 store 101 and 102.
- **Cause:** An upsert that is applied again, to reuse the `AUTO_INCREMENT` values of its duplicates, kept the value that the first pass had assigned.
- **Fix and test:** It restores the value first. See [the related bug](upsert_reads_final_insert_id.md).
