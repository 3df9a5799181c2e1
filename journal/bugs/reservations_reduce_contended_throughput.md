# Key reservations reduce contended throughput

- **Found by:** A model that did not write the code, comparing contended loads with and without key reservations.
- **Symptom:** Transactions that read some rows and incremented others committed 2 to 5 times less often. No release has this.
- **Cause:** Ordinary contention often blocks a commit for 50 ms, after which it reserved its keys. From reading: commits then proceed in order but poll with a backoff, and [a failed one keeps reservations](failed_commit_keeps_reservation.md).
- **Fix:** `reservationDelay` is 500 ms. The finder tried a lease of 100 ms, which helped only the second load below.
- **Result:** Commits in 4 s, in alternating runs on 5 CPUs of a busy machine:

  | Load | Delay of 50 ms | Delay of 500 ms | No reservations |
  |---|---|---|---|
  | 64 clients read 6 of 60 rows and increment 3 | 93, 95 | 383, 219 | 347 |
  | 24 such clients | 344, 118 | 624, 242 | 393 |
  | 8 clients sum 600 rows and increment 2 | 86, 26 | 143, 129 | 175 |

- **Cost:** A writer that readers keep blocking waits 450 ms longer.
- **Tests:** None asserts throughput. `TestReservationAdmitsRetryOfAppliedPrepare` now waits 750 ms for the reservation, and still fails without the retry that it covers.
