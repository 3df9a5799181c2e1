# A restarted store was ready before it had caught up

**Found by** a model that did not write the code, by following the documented rolling restart after 500 MB of writes.

**Symptom.** `/ready` was 200 after 0.1 s. Stopping the next store then failed writes for as long as the catch-up took.

**Cause.** Readiness covered only the wait for the peers' reports.

**Fix.** A store is not ready until each restarted voter's log has reached the commit index that its peers reported and the index that its leader has applied,
nor while it copies a snapshot for a voter. The procedure also repeats its check of `status`, which covers a store that was demoted meanwhile.

**Test.** `TestRestartedStoreIsReadyOnlyAfterItHasCaughtUp` in the simulation.
