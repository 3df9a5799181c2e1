# A TRUNCATE during an upgrade lost a stale router's write

**Found** while fixing [writes to dropped tables](dropped_table_accepts_writes.md), as a limit of that fix.

**Symptom.** Below cluster version 3 the new table was visible while a partition still acknowledged writes to the old one.

**Cause.** The catalog changed first, because an old controller would take a pending change for finished.

**Fix.** Only controllers read that record. So `TRUNCATE` fences first as soon as the leader has seen every controller run this release, and gets 1213 before that.
The leader admits no controller of an earlier release.

**Cost.** Below version 3, `TRUNCATE` waits 1 s after a controller failover, and is refused while a controller that the leader has not seen is down. An old leader still has the old bug.

**Tests.** `TestTruncateDuringAnUpgradeIsVisibleOnlyAfterItsFence`, `TestTruncateDuringAnUpgradeNeedsUpgradedControllers`.
