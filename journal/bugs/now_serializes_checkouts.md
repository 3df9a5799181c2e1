# Checkouts that assign NOW(6) waited for each other

- **Found by:** The measurement of the [fix that caused it](increments_reorder_constants.md).
- **Symptom:** `SET quantity = quantity - 1, sold_at = NOW(6)` held a hot row one transaction at a time, and carts of two such items deadlocked.
- **Cause:** Each `NOW(6)` is another constant, and increments with different constants do not share a lock.
- **Fix:** The client has not seen that time, so any instant up to its commit is a correct one, as for [`ON UPDATE`](shared_increment_reverses_update_time.md). The lock request names one constant for
  every `NOW()`, so those share the lock with each other, and still not with an explicit time. The commit sends the assignment as an `ON UPDATE` value, which follows a later stored time.
  If the locked row already had a later time, an assignment before it replaces exactly that one. The stores are unchanged.
- **Why the [reverted attempt](now_keeps_time_of_earlier_commit.md) does not return:** It kept any later value. Here explicit times are excluded by the lock, and if that is lost, by the bound of the routers' clocks.
- **Rejected by reasoning:** A `COMMIT` that waits for the earlier holders. It needs deadlock detection at the commit, and one idle client would stop all others.
- **Measured:** 24 clients that pause 5 ms before `COMMIT`, and a poller; three alternate runs of 3 s, all on three CPUs of a shared machine.

  | Commit | One row, a second | Reversals seen | Carts of two rows, a second | Reversals seen | Deadlocks |
  |---|---|---|---|---|---|
  | 088bac11 | 1,864, 2,200, 1,498 | 44 | 180, 194, 145 | 606 | 0 |
  | 52b78ada | 162, 161, 143 | 0 | 47, 44, 47 | 0 | 401 |
  | This fix | 1,885, 1,791, 2,009 | 0 | 480, 350, 463 | 0 | 0 |

- **What still waits:** A session outside UTC, because the bound is in UTC, and a `NOW()` with other digits than its column.
- **Test:** `TestIncrementsThatAssignNowShareTheirLock`.
