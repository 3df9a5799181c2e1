# A store with a truncated file was never rebuilt

**Found by** a model that did not write the code, with a matrix of damaged files.

**Symptom.** After a truncated or missing table file, MANIFEST or marker, or a zeroed OPTIONS file, every start failed. A sole controller
that had only its identity left created an empty catalog under the old cluster id.

**Cause.** Only errors that Pebble labels as corruption led to a rebuild. A founder without a replica could not tell a loss from an interrupted first start.

**Fix.** Every failure to read the tables that no system call caused is damage, and leads to the [salvage](two_damaged_files_discard_majority.md),
which needs no OPTIONS file. The founder records the creation of the cluster beside its identity, and never repeats it.

**Tests.** `TestDamagedTablesOfAMajorityAreCopiedFromTheLastStore` and `TestSoleCopySurvivesADamagedOptionsFile` in `store`;
`TestDamagedSoleControllerCreatesNoNewCluster` and `TestDamagedFounderIsRebuiltInsteadOfCreatingACluster` in `controller`.
