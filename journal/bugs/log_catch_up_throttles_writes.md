# A returning store's other backlogs throttled a partition

- **Found by:** A model that did not write the code, by reading the planner and scripting the interleaving on processes.
- **Symptom:** 12,826 of 45,001 writes got 1213, although they took a tiny share of the link.
- **Cause:** The learner's log went through the paced queue, behind idle partitions, and the leader took that for a slow target.
- **Fix:** The first period in which the lag does not shrink moves the learner to the unpaced queue. Only the next ones throttle. Unpacing every promotion was rejected, because the idle partitions would then fill the link. A simulated test could not tell the versions apart, because reading the log takes no simulated time.
- **Cost:** A learner that really is slow is throttled 3 s later.
- **Test:** `TestGrowingLagEndsThePacingBeforeItThrottles`.
