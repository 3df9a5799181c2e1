# After demotions, two old disks of five lost acknowledged writes and DDL

- **Found by:** A model that did not write the code, which checked its record of requests under faults, and then read the demotions. All three cases were shown on real processes.
- **Symptom:**

  | Down for over the timeout | Then | Result |
  |---|---|---|
  | Two of five stores, which left three voters | Two acknowledge an `UPDATE`, and start from old disks | The update is lost. 088bac11 has it too |
  | Two of five controllers | The same with `CREATE TABLE` | The table gives 1146 |
  | A zone of two stores, which left four voters | Two start from old disks while a third is down | The four do not wait for it, and lose the update |

- **Cause:** A quorum, and the number of old disks that a recovery assumes, followed the current voters. The promise follows the replicas.
- **Fix:** Stores that are down stay voters if three of five would remain, unless they are lost or draining. A controller is demoted only if the next quorum exceeds every minority of the members.
  A recovery among four voters assumes two old disks.
- **Rejected:** Keeping just one of the two stores, as a zone's outage does. Two lost disks among those four voters leave no quorum, although three of five replicas exist.
- **Cost:** With two of five down, a third failure stops the partition, or DDL; before, it was tolerated after the timeout. A reboot then waits for one of the two stores, or for `forget`.
  With one of four voters down, two that start together wait for it.
- **Follow-ups:** [Two lost disks among four voters](two_lost_disks_of_four_voters.md), and [a new table beside two down stores](new_table_of_five_acknowledges_on_two.md).
- **Tests:** `TestQuorumOfFiveReplicasStaysThree`, `TestTwoOfFiveControllersAcknowledgeNoSchemaChange` and `recovery/four_voters.txt`. The three cases now pass on processes.
