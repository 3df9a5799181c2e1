# Damage at the end of a MANIFEST deleted a new sole replica

**Found by** a model that did not write the code, by killing a store with replication factor 1 just after `CREATE TABLE` and flipping the last byte of its MANIFEST.

**Symptom.** The store started without the replica and deleted the file with its records. Putting the MANIFEST back did not help.

**Cause.** A damaged last record looks torn. The log repeats every other lost flush, but not a creation, and an untruncated log without a replica passes for that of a split's child.

**Fix.** A sole voter's creation flushes twice, so its record is never the last. A store with `sole-voter` whose tables show no replica beside a log with writes changes nothing and exits.

**Cost.** One more flush for each created partition without another voter.

The loss of several records needed [another fix](truncated_manifest_loses_sole_replica.md).

**Tests.** `TestNewSoleReplicaSurvivesTheLossOfTheLastManifestRecord` and `TestYoungSoleCopyWithATruncatedManifestKeepsItsFiles` in `store`.
