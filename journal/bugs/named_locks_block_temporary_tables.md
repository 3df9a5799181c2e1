# GET_LOCK blocked temporary tables

- **Found by:** A model that did not write the code, by reading the code and scripting the case on real processes.
- **Symptom:** With 10,000 named locks taken, `CREATE TEMPORARY TABLE` and `CREATE TABLE ... SELECT` got 3170.
- **Cause:** The lock that keeps a session's tables counted as one of them.
- **Fix:** It is marked, and does not count.
- **Tests:** `TestNamedLocksDoNotLimitSessionTables`.
