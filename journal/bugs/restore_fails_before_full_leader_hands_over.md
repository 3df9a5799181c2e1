# One store with little space ended a restore

- **Found by:** A model that did not write the code, filling one of three disks during a restore.
- **Cause:** The restore repeated a batch after 1213 and 1180, but not after the 1021 that a full leader gives until it has handed over.
- **Fix:** It repeats that too. A restore into a cluster that is really full now fails after two minutes.
- **Test:** `TestRestoreWaitsForTheHandoverOfAFullLeader` in `internal/tool/backup`.
