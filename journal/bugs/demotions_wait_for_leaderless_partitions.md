# Demotions waited behind partitions without a leader

- **Found by:** The run on [300 stores](../full-load.md#why-300-stores-failed), in which 6,537 of 60,263 had ended when the zone returned.
- **Cause:** All operators shared a limit of 1,024. One on a partition without a leader holds its slot for 10 s, and was then planned first again. Even without those, 60,000 partitions needed 59 rounds.
- **Fix:** [A limit for each set of voters](../late-peers.md).
- **Test:** `TestStalledDemotionsDelayNoOthers`, in the planner's model. It has not run on processes at that size.
