# TRUNCATE, DROP and RENAME passed prepared transactions

**Found by** a model that did not write the code, by truncating a table during a wide commit.

**Symptom.** The commit succeeded after the `TRUNCATE`, without its row in that table.

**Cause.** A secondary checks the table's version when it prepares, and the commit point comes later.

**Fix.** The fence pushes a newer version, and then reads each partition with `checks_table_locks`, which meets every prepared write or read of the table
like a lock. A read was chosen over a new command: it changes no log entry, so it works at every cluster version. An older store runs the request's scan instead,
which waits for prepared writes but not for prepared reads. `DROP INDEX` waits the same way for the readers of a global index.

**Cost.** As with any blocked request, a transaction that has been prepared for 1 s is aborted, and gets 1213.

**Tests.** `TestFenceDecidesPreparedTransactions` in `controller`. The simulation's `TestSchemaChangesUnderRandomFaults` fails in 12 of 12 seeds at 55885d9.
