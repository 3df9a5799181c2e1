# A damaged sole copy of an older release was replaced at its first start

**Found by** a model that did not write the code, by damaging the directories of a released binary before the upgrade.

**Symptom.** A sole controller served an empty catalog under the old cluster id. A store with replication factor 1 set its tables aside and was ready without replicas.

**Cause.** The [salvage](two_damaged_files_discard_majority.md) took the absence of `sole-voter` and `cluster-created` for proof, but older releases write neither.

**Fix.** Both files are written before the format version of an older directory is raised. The first start that reads the tables removes `sole-voter` if it does not apply.
With that file, tables that show no replica count as unreadable. No controller creates a cluster beside `CORRUPT` or `corrupt-N/`.

**Cost.** A node whose tables are unreadable at its first start after the upgrade exits even if it has peers, until its directory is emptied.

**Tests.** `TestDamagedSoleCopyOfAnOlderReleaseKeepsItsFiles` in `store`; `TestDamagedSoleControllerOfAnOlderReleaseCreatesNoNewCluster`,
`TestCorruptSoleControllerCreatesNoNewCluster` and `TestControllerWithQuarantinedFilesCreatesNoNewCluster` in `controller`.
