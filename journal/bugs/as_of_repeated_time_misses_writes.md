# AS OF misses writes after a small clock step

- **Found by:** A model that did not write the code, by reading `recordWallTime` and scripting the step in the simulation.
- **Symptom:** All stores' clocks step back by 500 or 950 ms, to the correct time. `AS OF TIMESTAMP` then lacked acknowledged writes, not only for the repeated times but for up to 10 s.
- **Cause:** A store kept each peer's highest report for 10 s, because a lower one may only be delayed. So the median stayed high, and timestamps led the wall clocks by the step less 250 ms.
  That is below the 750 ms from which a jump is recorded.
- **Fix:** A batch already has its sender's monotonic time. The difference from its wall time changes with a step and not with a delay, so such a report now counts at once.
- **Still open:** The repeated times themselves. They give the state of their first occurrence.
- **Rejected by reasoning:** Recording every step as a jump refuses all earlier times, so one correction of 200 ms would end the restores by time of a whole week.
  A list of refused intervals avoids that, but changes the log, the batches and the archive, and any threshold leaves smaller steps. Delaying commits until the wall clock has caught up
  would let a clock stop writes.
- **Tests:** `TestPastQueryIsExactAfterSmallClockStep`, and `TestPastQueryInsideSmallClockStepIsExactOrRefused`, which is expected to fail.
