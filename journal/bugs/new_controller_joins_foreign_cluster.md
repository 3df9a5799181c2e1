# A new controller joined the cluster of its first `--join` address

**Found** by a model that did not write the code, which tried to break [the naming of clusters](requests_name_no_cluster.md).

**Symptom.** With another cluster's controller at the first address, a replacement became a voter of that cluster.

**Cause.** Controllers had a rule of their own: the first address that has a replica.

**Fix.** They use `controlclient.ChooseCluster`, as routers and stores do, and wait on a tie. `controller forget` chooses its cluster the same way before it probes.

**Test.** `TestNewControllerJoinsTheClusterOfMostAddresses`.
