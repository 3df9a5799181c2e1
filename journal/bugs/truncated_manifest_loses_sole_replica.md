# A MANIFEST without its last records, or a damaged log, lost a sole copy's rows

**Found by** a model that did not write the code, which read the limits of [an earlier fix](manifest_tail_deletes_new_sole_replica.md) and truncated the file.

**Symptom.** With replication factor 1, the store started without a partition that it had just created, merged or received again, and Pebble deleted that replica's files.
The survivor of a forgotten voter set a damaged log aside, and with it the writes that it had committed alone.

**Cause.** A MANIFEST that ends early is a valid earlier state. The log repeats no creation and no snapshot, and a merge deletes the right partition's log.
Whether peers can restore a log was read from the descriptors, which do not show a forgotten voter.

**Fix.** After each of those changes a sole voter flushes a rising number to its tables, and then saves it in the file `sole-voter`, before the change is used.
A start that finds a lower number in the tables changes nothing and exits. So does one with a damaged log while that file has a number. The store writes the file before
it answers for a forgotten voter. Each sole copy is now compared with its log before Pebble may delete a file.

**Safety.** The change adds only refusals to start. The number is flushed before it is saved, so no crash causes one.

**Rejected.** Saving the MANIFEST's length after each sync: it would also refuse the losses that the log repairs.

**Cost.** One more flush and a file write when a partition without another voter is created, merged or moved. Directories that were damaged before their upgrade have no number.

**Tests.** `TestTruncatedManifestLosesNoCreatedPartition`, `TestTruncatedManifestLosesNoMergedPartition`, `TestTruncatedManifestLosesNoPartitionThatMovedBack`
and `TestSurvivorOfAForgottenVoterKeepsItsDamagedLog` in `store`.
