# mydumper could succeed without its binlog position

- **Found by:** A model that did not write the code, by reading the code.
- **Symptom:** If its first connection failed while that router was cut from the controllers, workers on another router still got their snapshots.
- **Cause:** Only named locks at the controller told the workers of the failure.
- **Fix:** The failed connection also breaks its table lock, whose records are in the partitions.
- **Second fix:** That missed a router that reaches no store either, and `--no-locks`. Workers now [require evidence of the position](../dump-sessions.md), not of a failure. It costs each one a request to the controller.
- **Tests:** `TestFailedDumpStopsWorkersWithoutTheController` in `internal/sql/sqlengine`, and `TestParallelDumpFailsWithoutItsPosition`.
