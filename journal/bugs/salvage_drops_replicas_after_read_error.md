# The salvage dropped replicas after a passing read error

**Found by** a model that did not write the code, by reading. A test with injected errors reproduced it.

**Symptom.** Undamaged replicas were moved to `corrupt-N/`. On a volume that all stores share, that could be every copy.

**Cause.** During the salvage, one `EIO` counted as a bad sector.

**Fix.** It counts only if the file is unreadable again, and most other table files are readable. Otherwise the start fails and changes nothing.

**Test.** `TestReadErrorsOfTheVolumeSetNoReplicaAside` in `store`.
