# Shared increments move an ON UPDATE timestamp backwards

- **Found by:** A model that did not write the code, comparing two overlapping checkouts with MySQL 8.4.
- **Symptom:** Two transactions decrement a row and commit in the opposite order. The quantity is right, but the last commit stores the earlier `updated_at`: 5 of 5 times, also at 55885d9.
- **Cause:** The timestamp is a constant of the statement, and the commit assigns it to the newer row. In MySQL the second decrement waits. An explicit `SET updated_at = NOW(6)` is such a constant too.
- **Status:** Open. These options were considered, and none was built:
  - An exclusive lock would serialize the checkouts of every table with such a column.
  - Taking the time at `COMMIT` only shortens the window, because concurrent commits can apply in either order. The value would also differ from the statement's `NOW()`.
  - Keeping the greater value needs a new flag in `ColumnIncrement` and in the replayed assignments, from cluster version 3 on. It must apply only to a value written since the lock was granted, or a stored future time would never be replaced. This is the one to try.
- **Test:** `TestSharedIncrementsKeepTheLaterUpdateTime` in `sqlengine`, as a known issue.
