# mydumper could succeed without its binlog position

- **Found by:** A model that did not write the code, by reading the code.
- **Symptom:** If its first connection failed while that router was cut from the controllers, workers on another router still got their snapshots.
- **Cause:** Only named locks at the controller told the workers of the failure.
- **Fix:** The failed connection also breaks its table lock, whose records are in the partitions. It [remains](../dump-sessions.md) if that router reaches no store either, or with `--no-locks`.
- **Test:** `TestFailedDumpStopsWorkersWithoutTheController` in `internal/sql/sqlengine`.
