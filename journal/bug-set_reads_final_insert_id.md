# SET reads the LAST_INSERT_ID of the last match (open)

- **Found by:** A model that did not write the code, comparing writes with MySQL 8.4.
- **Symptom:** `SET v = LAST_INSERT_ID() WHERE LAST_INSERT_ID(id)` stores 3, 3, 3, also at 55885d9; MySQL stores 1, 2, 3. A sorted write that assigns and reads the value in `WHERE` gets 1235 under only some partitionings.
- **Cause:** A write finds all its matches before it evaluates `SET`. The refusal applies only if the router sorts.
- **Fix:** None was tried.
- **Test:** `TestSetReadsInsertIDOfSameRow` and `TestInsertIDRefusalIgnoresPartitioning` in `sqlengine`, as a known issue.
