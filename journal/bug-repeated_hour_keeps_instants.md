# Timestamps of a repeated hour sort and group otherwise than in MySQL

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4 in `Europe/Berlin`.
- **Symptom:** For 02:40 summer time, 02:05 and 02:40 winter time, `GROUP BY` and `DISTINCT` give three rows, and two in MySQL. Both sort a stored or merged table by instant, but MySQL puts 02:05 first if a `LIMIT` or `UNION` materializes it.
- **Cause:** MySQL copies a `TIMESTAMP` into a temporary table as a local time, which turns the second pass into the first.
- **Status:** Open; no fix was tried. Following MySQL would change an instant by an hour depending on the plan.
- **Test:** `TestCopiedTimestampsOfRepeatedHour` in `test/conformance` is expected to fail.
