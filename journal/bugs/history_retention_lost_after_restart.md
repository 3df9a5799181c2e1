# A restart without controllers lost the retained history

**Found by** a model that did not write the code, by killing all nodes, and writing before the controllers returned.

**Symptom.** `AS OF TIMESTAMP` got 1210 for good, for a partition that had had no write since `--history-retention` was set.

**Cause.** Stores had the setting only in memory, and a partition starts to record with its first write under a lease.

**Fix.** An empty file says that the setting is not zero. A store that starts with it retains everything until a controller answers. Its Raft messages carry that lease, so a voter with an older disk records too.

**Rejected.** Recording whenever the setting is unknown: clusters without retention would write undo records, and delete none, for a whole outage of the controllers.

**Test.** `TestHistoryRetentionSurvivesARestartWithoutControllers` in `simulation`.
