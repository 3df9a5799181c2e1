# A dump omits rows that move to a table created after its listing (open)

- **Found by:** A model that did not write the code, running `mariadb-dump` beside `CREATE TABLE` and a transaction that moved rows into that table.
- **Symptom:** The dump exited with 0 and had those rows in no table: 5 of 6 times.
- **Cause:** The state that a dump shows can be later than its start, but the list of tables is not validated like a read.
  From reading, the same holds for a table that is renamed and replaced between the listing and `LOCK TABLES`.
- **Failed attempt:** Error 1213 once the database has a table that it lacked when the lock or the transaction began. That caught the move, but also failed
  a correct snapshot beside an unrelated `CREATE TABLE` (`TestDumpAcceptsEmptiedTableAndUnrelatedChanges`).
- **Rejected:** Failing only if the new table has rows still fails beside an unrelated table that is filled. Telling the two apart needs the old
  versions of rows that the dump has not read yet, which stores do not keep.
- **Test:** `TestDumpHasRowsMovedToNewTable` in `sqlengine`, expected to fail.
