# Two lost disks of five lost a partition, or the controllers, after one member was demoted

- **Found by:** A model that did not write the code, which read [the fix of the demotions](demotions_weaken_five_replicas.md) and showed this case on processes, for stores and for controllers.
- **Symptom:** One of five was dead, and two others lost their disks. The first returned, so three disks were intact. No leader was elected, `forget` was refused, and `status` advised a restore.
- **Cause:** The demotion leaves four voters with a quorum of three, and only a leader can promote the learner. Each write was on one of the two remaining voters, but only the survivor of two voters could answer for a forgotten one.
- **Fix:** Once two of four voters are forgotten, a remaining one answers for the first of them, after the same `proxyCheck`. Each quorum then needs both remaining voters, and so intersects every earlier one.
  `forget` accepts the first of the two, and the planner repairs such a partition. No message or log entry changes.
- **Rejected:** Never demoting one of five. A power loss beside a dead member would then need the operator, and a zone's outage leaves four voters anyway.
- **Cost:** The first `forget` bars a disk although the partition has no quorum until the second. The controllers' first `forget` times out unless a successor runs at that address.
- **Test:** `TestTwoOfFourVotersRecoverAfterBothOthersAreForgotten` in the simulation. Both cases now pass on processes.
