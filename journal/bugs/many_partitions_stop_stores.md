# One CREATE TABLE stopped all tables

**Found by** a model that did not write the code, with `PARTITIONS 65536` on three stores and 4 CPUs.

**Symptom.** After five minutes 65,530 partitions had no leader, writes to another table got 1180, and `DROP TABLE` did not return.

**Cause.** Each store starts all elections at once. Its round trips grew to a second, so elections timed out and were repeated.

**Fix.** A new group may put at most 16,384 replicas on each running store; more get 1499 at once. The 60,000 partitions on 12 stores of the manual stay within that.

**Left.** Elections are not paced. On those CPUs 4,096 partitions took 5 s, and 16,384 about 45 s beside a compiler.

**Test.** `TestInvalidSchemaChangesLeaveTheCatalogAlone` in `controller`.
