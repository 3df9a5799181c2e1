# Shared increments move an ON UPDATE timestamp backwards

- **Found by:** A model that did not write the code, comparing two overlapping checkouts with MySQL 8.4.
- **Symptom:** Two transactions decrement a row and commit in the opposite order. The quantity is right, but the last commit stores the earlier `updated_at`: 5 of 5 times, also at 55885d9.
  Under load on one row, a poller saw 217 reversals in 5,168 polls. MySQL 8.4 had 7 in 3,275.
- **Cause:** The timestamp is a constant of the statement, and the commit assigns it to the newer row. In MySQL the second decrement waits. An explicit `SET updated_at = NOW(6)` is such a constant too.
- **Failed attempt:** 39797418 kept a later stored time, unless that was in the row when the lock was granted. It removed the reversals at no measurable cost, and was reverted because it
  [lost acknowledged times](now_keeps_time_of_earlier_commit.md) and [broke serializability](shared_increments_mix_columns_of_two_updates.md). Keeping one column of another update does the latter in any form.
- **Rejected:** An exclusive lock would serialize the checkouts of every table with such a column. Taking the time at `COMMIT` only shortens the window, because concurrent commits apply in either order.
- **Rejected by reasoning:** Storing the commit timestamp. An exclusive update that waited for the increment has an earlier statement time, so it would reverse the column where MySQL
  does not. The hybrid clock also runs up to a second ahead after a restart.
- **Fix:** The client has not seen the implicit value, so any instant between its statement and its commit is a correct one. If the stored time is in that interval, the store keeps it,
  plus 1 µs at six digits. A later stored time was explicit and is replaced, which the failed attempt got wrong. Explicit assignments are never changed, so an explicit `NOW()` can still go backwards.
  The rule applies to every update that a store evaluates, from cluster version 4, and when a transaction reads its own increment. The lock stays shared.
- **Limits:** The interval ends at the later of the router's and the stores' clocks. A router that is ahead of both by more than a commit's latency still causes a reversal, as it does with
  exclusive locks. Sessions outside UTC evaluate the update in the router under an exclusive lock, as before.
- **Test:** `TestSharedIncrementsKeepTheLaterUpdateTime` in `sqlengine`.
