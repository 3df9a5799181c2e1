# A log without a replica was dropped for its age

**Found by** a model that did not write the code, by reading. The simulation reproduced it.

**Symptom.** A store had lost a replica's tables, and its peers were down for eleven minutes. After one of them returned with an old disk, a read missed an acknowledged write.

**Cause.** Maintenance dropped such a log after ten minutes, unless `corrupt-N/` existed.

**Fix.** The store asks the controller. It drops the log once the partition's descriptor has removed the replica, or after ten minutes if a complete directory lacks the partition.

**Cost.** One request each 10 s from a store that has such a log.

**Tests.** `TestOrphanLogOutlastsTheOutageOfItsPeers` and `TestOrphanLogOfARemovedReplicaStartsNoSecondSalvage` in `simulation`; `TestOrphanLogEndsOnlyOnEvidence` in `store`.
