# A leader's short pause still let some writes pass a row lock

- **Found by:** A model that did not write the code, testing [the first fix](waiting_copy_breaks_row_lock.md) on real processes with 24 locked rows. No released version has this bug.
- **Symptom:** In 11 of 28 pauses of 220 to 620 ms, one or two autocommit `UPDATE`s passed a `FOR UPDATE` lock.
- **Cause:** After adopting the attempt of a `PendingCall`, the router dated the follower's copy at that attempt's start, 200 ms early. So the copy was overdue just as the follower's wait ended, and the write counted as ambiguous.
- **Fix:** The router reads the clock again after the adoption.
- **Test:** `TestWaitAtFollowerExcludesTimeOfAdoptedAttempt`.
