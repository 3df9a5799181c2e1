# A consumer read one segment in 2 s while no store answered

- **Found by:** A model that did not write the code, by reading.
- **Symptom:** With the only store killed, `mysqlbinlog` took 23.5 s for 12 rows in as many segments.
- **Cause:** Each segment needs a proof that the router has missed no revocation. The dump asked the controller only after the partitions had timed out.
- **Fix:** It begins with whichever has answered last. The same dump takes 2.0 s.
- **Rejected:** One proof for all published segments, which would let a revoked account read the backlog.
- **Test:** `TestDumpWaitsOnceForSilentStores` in `internal/sql/sqlengine`.
