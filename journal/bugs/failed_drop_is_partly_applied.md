# A failed DROP TABLE had dropped its first table

- **Found by:** A model that did not write the code, by renaming `b` during `DROP TABLE a, b`.
- **Symptom:** The statement got 1051, which means not applied, but `a` was gone.
- **Cause:** Each table is one job, and the error of a later job was returned unchanged.
- **First fix:** Any error after the first drop is 1180, and names the last dropped table. That remains below cluster version 3. A model that did not write it then killed the router while the stores were paused: `a` was dropped and `b` stayed.
- **Fix:** From cluster version 3 on, one job checks all names, fences all tables and removes them in one change of the catalog, as for `DROP DATABASE`.
- **Cost:** One more operation in the controller's protocol.
- **Tests:** `TestFence/ChangeFollowsTheName` in `sqlengine`; `TestDropOfSeveralTablesIsAtomicAcrossAFailover` in `controller`.
