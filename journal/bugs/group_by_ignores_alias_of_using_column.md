# GROUP BY took a column of USING instead of the select item of that name

- **Found by:** `TestQueryStructuresMatchMySQL` on fresh seeds, in 3 of 100,000 queries (seeds 72000 to 72199).
- **Symptom:** `SELECT id DIV 2 AS id, COUNT(*) FROM t JOIN u USING (id) GROUP BY id` gave a group for each row.
- **Cause:** A table's column hides a select item in `GROUP BY`, unless it is ambiguous. MySQL decides that before `USING` merges the two columns; hotsplit did afterwards.
- **Fix:** It counts the columns of the joined tables.
- **Test:** `group_by_names.sql` in `test/conformance/testdata`.
