# A small clock step refused all earlier times

- **Found by:** The review of the [fix that caused it](as_of_repeated_time_misses_writes.md).
- **Symptom:** After most stores' clocks had stepped back by 20 ms, `AS OF TIMESTAMP` and `restore --as-of` refused the whole retained past.
- **Cause:** The stores recorded only where the doubtful times end, as for a jump, whose start is unknown.
- **Fix:** A step's start is known: it follows the store's previous reading of its clock. The record has one interval beside the jump's end, in the log, the batches and the archive.
  It spans the steps of the majority. A step of over 750 ms may end a jump, and still refuses all earlier times.
- **Also fixed:** The interval ended at the hybrid clock, which lags on an idle store, so the last repeated times were still answered.
- **Rejected by reasoning:** A list of intervals, which every Raft batch would carry; and the union of two separate steps, which refuses the recent times between them. So a second step turns the first into a jump.
- **Cost:** 30 bytes in each Raft batch after a step. Routers of 088bac11 ignore the interval, as they ignored such steps.
- **Tests:** `TestPastQueryBeforeSmallClockStepIsExact`, `TestMergedClockJumpsRefuseTheTimesOfBothAndConverge`.
