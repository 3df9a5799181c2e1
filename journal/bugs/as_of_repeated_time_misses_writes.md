# AS OF misses writes after a small clock step

- **Found by:** A model that did not write the code, by reading `recordWallTime` and scripting the step in the simulation.
- **Symptom:** All stores' clocks step back by 500 or 950 ms, to the correct time. `AS OF TIMESTAMP` then lacked acknowledged writes, not only for the repeated times but for up to 10 s.
- **Cause:** A store kept each peer's highest report for 10 s, because a lower one may only be delayed. So the median stayed high, and timestamps led the wall clocks by the step less 250 ms.
  That is below the 750 ms from which a jump is recorded.
- **Fix:** A batch already has its sender's monotonic time. The difference from its wall time changes with a step and not with a delay, so such a report now counts at once.
- **The repeated times themselves** still gave the state of their first occurrence. Each store now compares its wall clock with its monotonic one, and reports a drop of over 5 ms.
  Steps of most live stores within an hour are recorded as a jump. For 800 ms after its own step, a store refuses reads without waiting for the others. A start far below the saved ceiling counts as a step.
- **Cost:** Such a step [at first refused all earlier wall times](small_clock_step_refuses_earlier_times.md). Each Raft batch reads the clocks three more times.
- **Rejected by reasoning:** A list of refused intervals keeps the earlier times, but changes the log, the batches and the archive. Delaying commits until the wall clock has caught up would let a clock stop writes.
- **What remains:** Steps of up to 5 ms, and those of a minority, are errors of the clocks that define a time.
- **Tests:** `TestPastQueryIsExactAfterSmallClockStep`, `TestPastQueryInsideSmallClockStepIsExactOrRefused`.
