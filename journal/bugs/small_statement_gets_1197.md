# Statements that touch little data got 1197

**Found by** a model that did not write the code, by probing the limits of a transaction.

**Symptom.** A join of 1,100 rows by key, an `IN` list of 2,000 sellers, and a `DELETE ... LIMIT` of three rows through a global index.

**Cause.** A join's optional scan of the inner table counted as a read. Each range carried the whole `IN` list as its filter. A search gave up its key count, but not the bytes of its checks.

**Fix.** A transaction keeps that scan only if it visits at most ten keys for each lookup so far, and never under a lock. A long filter for many ranges is evaluated at the router.
`forgetScans` restores all that scans have counted.

**Cost.** A large join in a transaction does more lookups, which [made others fail](indexed_join_of_3000_rows_gets_1197.md).

**Test.** `TestValidation/SmallStatements` in `internal/sql/sqlengine`.
