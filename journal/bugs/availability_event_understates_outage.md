# An event named fewer unavailable partitions than there were

**Found by** `TestStatusPrintsTheCommandForASecondLostStore`, which failed once on a busy machine.

**Symptom.** All 8 partitions of a table had lost their quorum, but the only event said that 5 cannot serve.

**Cause.** The event had the count of the second sample that named the table, which preceded the second store being marked down. A table was reported only once.

**Fix.** Another event follows when two consecutive samples agree on a higher count. The test is unchanged, and does not force that timing.
