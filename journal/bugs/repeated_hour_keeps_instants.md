# Timestamps of a repeated hour sort and group otherwise than in MySQL

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4 in `Europe/Berlin`.
- **Symptom:** For 02:40 summer time, 02:05 and 02:40 winter time, `GROUP BY` and `DISTINCT` give three rows, and two in MySQL. Both sort a stored or merged table by instant, but MySQL puts 02:05 first if a `LIMIT` or `UNION` materializes it.
- **Cause:** MySQL copies a `TIMESTAMP` into a temporary table as a local time, which turns the second pass into the first.
- **MySQL has no single answer:** One `GROUP BY at` of the stored table gives three groups with `FORCE INDEX` and two with `IGNORE INDEX`. hotsplit gives three in both. Grouping by local time would differ from the first plan and merge instants that are an hour apart, so it stays open.
- **Test:** `TestCopiedTimestampsOfRepeatedHour` in `test/conformance` shows both plans, and pins hotsplit's result.
- **Decision:** It is a documented difference, because MySQL's result depends on its plan or loses text. `differences_test.go` in `test/conformance` shows that.
