# BATCH ignored temporary tables

- **Found by:** A model that did not write the code, by running `BATCH` on real processes with each kind of table.
- **Symptom:** `BATCH DELETE FROM orders WHERE id IN (SELECT id FROM t)` got 1146 for a temporary `t`. If a permanent `t` existed too, it **deleted the rows that this one named**. No release has it.
- **Cause:** A worker's session copied the names of the temporary tables, but not the field that marks them as present. It also lacked the spill quota, so `--spill-limit` did not apply.
- **Fix:** The owners of both states now provide the worker's copy.
- **Tests:** `testBatchedChangeUsesTemporaryTables`, `testBatchedChangeSpills`.
- **Also found:** `RAND(1)` restarted its sequence in each batch, so with `LIMIT 1` all rows got one value. `BATCH` now refuses a constant seed.
