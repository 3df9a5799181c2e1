# MODIFY ... NOT NULL never ended if a partition was lost

- **Found by:** A model that did not write the code, trying the fix for an unfinished index with other schema changes.
- **Symptom:** The statement still ran 60 s after `store forget --force`, and later changes of the table waited for it.
- **Cause:** Its search for NULL retried the lost partition without end.
- **Fix:** As the build of a global index, it ends with 1105, and the table stays as it was.
- **Test:** `TestRowCheckWithALostPartitionIsRefused` in `controller`.
