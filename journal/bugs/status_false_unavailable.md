# `status` called serving partitions unavailable

- **Found by:** A model that did not write the code, by reading the manual.
- **Symptom:** While a store was cut from only the controllers, `status`, the events and the dashboard counted the partitions that it led as unavailable.
- **Cause:** Only a leader's heartbeat reports its partition, and only a store with heartbeats counted for a quorum.
- **Fix:** The controller surveys the running voters that still reach a silent store. A partition is available if such a voter names a leader, and reaches it and a quorum.
- **Rejected:** Deciding by the heartbeats' lists of unreachable peers alone. A store that its peers reach may be recovering, and then the partition has no leader.
- **Cost:** During such a cut, the peers send their routes twice a second. A stopped store causes no survey once its peers have reported it. The store is still shown as down, and a partition with no voter that reaches a controller as unavailable.
- **Test:** `TestStatusCountsPartitionsOfStoresCutFromControllersAsAvailable` in `controller`.
