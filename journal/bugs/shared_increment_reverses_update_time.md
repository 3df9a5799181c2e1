# Shared increments move an ON UPDATE timestamp backwards (open)

- **Found by:** A model that did not write the code, comparing two overlapping checkouts with MySQL 8.4.
- **Symptom:** Two transactions decrement a row and commit in the opposite order. The quantity is right, but the last commit stores the earlier `updated_at`: 5 of 5 times, also at 55885d9.
  Under load on one row, a poller saw 217 reversals in 5,168 polls. MySQL 8.4 had 7 in 3,275.
- **Cause:** The timestamp is a constant of the statement, and the commit assigns it to the newer row. In MySQL the second decrement waits. An explicit `SET updated_at = NOW(6)` is such a constant too.
- **Failed attempt:** 39797418 kept a later stored time, unless that was in the row when the lock was granted. It removed the reversals at no measurable cost, and was reverted because it
  [lost acknowledged times](now_keeps_time_of_earlier_commit.md) and [broke serializability](shared_increments_mix_columns_of_two_updates.md). Keeping one column of another update does the latter in any form.
- **Rejected:** An exclusive lock would serialize the checkouts of every table with such a column. Taking the time at `COMMIT` only shortens the window, because concurrent commits apply in either order.
- **Test:** `TestSharedIncrementsKeepTheLaterUpdateTime` in `sqlengine`, as a known issue.
