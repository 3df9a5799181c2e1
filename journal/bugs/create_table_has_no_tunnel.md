# `CREATE TABLE` hung if the leading controller could not call two of five stores

**Found by** a model that did not write the code, with firewall rules on processes.

**Symptom.** No answer in 60 s, while `status` showed all nodes up.

**Cause.** A majority of the stores answered, so the controller kept leading. Only calls to a partition's leader opened a tunnel. The creation of replicas did not,
nor did the surveys, which carry catalog copies, access fences and the recovery of accounts.

**Fix.** A leader that can call a majority of the running stores opens a tunnel to each of the others, trying one relay a second. All of its calls use these tunnels.
It surveys only one store a second, so a creation without a majority also opens them at once, through a store that has created the partition.

**Not covered.** Tunnels need cluster version 3, and a store relays only to its Raft peers. So a store that shares no partition with a reachable one, as with replication factor 1, is not reached.

**Tests.** `TestCreateTableEndsIfTheLeaderCannotCallAMinorityOfStores` and `TestCatalogCopyReachesAStoreThatTheLeaderCannotCall` in `controller`.
