# The cutover completed when a read-only replica was stopped for another reason

- **Found by:** A model that did not write the code, by reading the importer. No release had the bug.
- **Symptom:** `STOP REPLICA`, as from a backup tool, ended `--cutover` with status 0 while the primary was written. Without `SLAVE MONITOR`, so did a MariaDB replica that had stopped at an error.
- **Cause:** A stopped replica was the operator's signal, and a state that the account could not read counted as none.
- **Fix:** The signal is `RESET REPLICA ALL`. A MariaDB server with a replica's threads, position or heartbeat period needs `SLAVE MONITOR`.
- **Rejected:** Requiring that privilege of every MariaDB source, since most were never replicas.
- **What remains:** Without it, a stopped connection that has a name and has never applied a transaction is invisible.
- **Test:** `TestCutoverWaitsForStoppedReplica` and `TestCutoverNeedsTheStateOfAMariaDBReplica` in `test/migration`.
