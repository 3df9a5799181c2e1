# A skipped assignment let queued writes commit alone

- **Found by:** A model that did not write the code, trying to break the [fix for a skipped PREPARE](skipped_prepare_commits_writes_alone.md).
- **Symptom:** After 1213 had skipped `SET @q = 'BEGIN'`, a queued `PREPARE p FROM @q` failed or prepared an older text. The writes after `EXECUTE p` committed alone.
- **Cause:** Skipped assignments of user variables were not remembered.
- **Fix:** The session keeps their names until each is assigned again. Once a statement has read one of them, a `PREPARE` or `SET autocommit` whose operand is not a literal gets 1213 and closes the connection.
- **Failed attempt:** The first fix refused every `PREPARE` from a variable while any name was kept. Another model, reading the change, showed that it missed `SET autocommit = @a` and `SET @q = CONCAT(@q, ...)`, and closed the connection of an ordinary retry.
  The second marked each variable that was computed from a skipped one. A third model got past it with a `SELECT ... INTO` that found no row, and with a system variable.
- **System variables** are kept in the same way. Without that, `SET @a = @@autocommit` and `SET autocommit = @a` hid a skipped `SET autocommit = 0`.
- **Test:** The skip scripts of `TestFailedTransactionStoresNothing` in `test/clients`.
