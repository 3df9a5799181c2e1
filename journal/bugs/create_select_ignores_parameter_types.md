# The placeholders of CREATE TABLE ... SELECT had no types

- **Found by:** A model that did not write the code, by comparing statements with MySQL 8.4 on real processes.
- **Symptom:** `GREATEST(total, ?)` with the string `'9'` **stored 9.00 for 120.00**.
- **Cause:** `ResolveTypes` had no case for the statement.
- **Fix:** It resolves the query.
- **Tests:** `testCopyTypesParameters`.
