# Shared increments moved an ON UPDATE timestamp backwards

- **Found by:** A model that did not write the code, comparing two overlapping checkouts with MySQL 8.4.
- **Symptom:** Two transactions decrement a row and commit in the opposite order. The quantity is right, but the last commit stores the earlier `updated_at`: 5 of 5 times, also at 55885d9.
- **Cause:** The timestamp is a constant of the statement, and the commit assigns it to the newer row. In MySQL the second decrement waits. An explicit `SET updated_at = NOW(6)` is such a constant too.
- **Fix:** Under a shared lock, the time does not replace a later one, unless that was already in the row when the lock was granted. So a stored future time is still replaced.
  - The replayed assignment becomes an `IF`, which every release evaluates, so the fix also works at cluster version 2.
  - A prepared increment gets `keeps_later_time` and `replaced_time`, which are sent only from cluster version 3 on. The members of a batch have equal constants and still commute:
    a later stored time is replaced exactly if some committed member names it, or lacks the flag.
  - An increment whose operands are all `NULL` now takes an exclusive lock. Keeping a later time would make it change nothing, and its `COMMIT` would fail.
- **Rejected:** An exclusive lock would serialize the checkouts of every table with such a column. Taking the time at `COMMIT` only shortens the window, because concurrent commits apply in either order.
- **Unchanged:** A time that the client sends, or that an expression computes, is an ordinary constant, and the last commit wins. A statement that another one overtakes before it has its lock stores its own earlier time, as in MySQL.
- **Cost:** None that could be measured. 48 clients decrement and insert an order for 5 s, on 4 shared CPUs, while a poller counts the reversals. The runs alternated:

  | Workload | Before, orders/s | After, orders/s | Reversals before | Reversals after |
  |---|---|---|---|---|
  | One hot row, `TIMESTAMP(6)` | 2,293, 2,369, 2,212 | 2,430, 2,481, 2,334 | 217 of 5,168 polls | 0 of 5,438 |
  | Two hot rows, `TIMESTAMP` | 1,471, 1,537, 1,483 | 1,637, 1,500, 1,538 | 6 of 3,046 | 0 of 3,119 |

  MySQL 8.4 had 7 reversals in 3,275 polls of one hot row.
- **Tests:** `TestSharedIncrementsKeepTheLaterUpdateTime`, `TestSharedIncrementAssignsEarlierLiteralTime` and `TestIncrementOfNullTakesExclusiveLock` in `sqlengine`; `TestLaterTimeIsKeptByAssignmentsAndIncrements` in `expression`.
