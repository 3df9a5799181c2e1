# A failed DROP TABLE had dropped its first table

- **Found by:** A model that did not write the code, by renaming `b` during `DROP TABLE a, b`.
- **Symptom:** The statement got 1051, which means not applied, but `a` was gone.
- **Cause:** Each table is one job, and the error of a later job was returned unchanged.
- **Fix:** Any error after the first drop is 1180, and names the last dropped table. The statement is still not atomic; one job for all tables was not tried.
- **Test:** `TestFence/ChangeFollowsTheName` in `sqlengine`.
