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
- **Fix:** The client has not seen the implicit value, so any instant between its statement and its commit is a correct one. If the stored time is later than the statement's and came from a clock,
  it is kept, plus 1 µs at six digits. Any other later time was explicit and is replaced, which the failed attempt got wrong. Stores apply the rule from cluster version 4. The lock stays shared.
- **First bound, replaced:** "Came from a clock" meant "not after the stores' clocks or this router's". A router ahead of both still caused reversals, and the routers' own evaluation
  (sessions outside UTC, joins, a transaction that reads its write) had no rule at all.
- **Bound:** The highest `IssuedAt` of the partition's writes. The deduplication records already replicate it, and keep it while it is in the future, so it needs no new saved state.
  Read and lock replies carry it to the routers while it is ahead of the store's clock. A router adds the microsecond only below its own clock, so no stored time passes the bound.
- **Rejected by reasoning:** Correcting a router's `NOW()` by an offset measured against the stores, which misses its first write and the first after a jump. Raising the hybrid clock from
  routers, with which one wrong clock would stop the cluster's. A fixed tolerance, which fails above it and keeps explicit times below it.
- **Explicit times:** They are stored as given, so an increment that assigns one in a table with `ON UPDATE` does not share its lock. That serializes such checkouts as MySQL does; the cost was not measured.
- **Limits:** After a router's clock was ahead, the rows that it wrote keep that time until the others reach it, and so does an explicit time below it. Explicit `NOW()` values of routers differ by their skew.
- **Tests:** `update_time_test.go` in `sqlengine`, and `TestRouterTimeSurvivesReloadSplitAndMerge` in `statemachine`.
