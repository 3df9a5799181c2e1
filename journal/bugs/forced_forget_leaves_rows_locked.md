# After a forced forget, rows of surviving partitions stayed locked

- **Found by:** A model that did not write the code, losing two of five stores under two-row transactions, and forgetting them with `--force`.
- **Symptom:** 2 of about 65 rows in healthy partitions gave 1213 to reads and writes, also 75 s later. `DROP`, `TRUNCATE` and `RENAME` discarded such writes silently.
- **Cause:** Each has a prepared write whose commit record is in a lost partition. The controller took the timeout of its `ABORT` for an abort.
- **Fix:** While any partition is lost, the controller lists the prepared transactions of all others with linearizable reads. It asks every store for their records,
  because the minority replica of a lost partition has applied only committed entries. It saves events that name the rows, and only then resolves them.
  Schema changes wait for that, and a lost partition's group is deleted only after a complete search.

| Rejected | Reason |
|---|---|
| One search, in the command | Routers keep preparing commits that the lost partition would decide, and a partition may be unavailable just then |
| Committing without a record | The client may have got 1213 and retried, which would double the write |
| An unapplied `COMMIT` in the survivor's log as proof | It may have been replaced, or fail its checks |
| A plain abort | A merge after the naming could bring it further rows, so it carries the named spans |
| Fencing the discarded transaction | A later search would take that abort record for the outcome |

- **Wrong guess:** That a survivor which was killed and restarted still proves the commit. In the test it had not applied the last entry again, so the writes were discarded and named.
- **Tests:** `indoubt_test.go` in `controller` and `statemachine`; `TestForcedForgetNamesEachDiscardedWrite` in `test/operations`.
