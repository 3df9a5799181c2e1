# A nearly full voter that was far behind could not replace a failed one

**Found by** a model that did not write the code, with a [random walk of free space](lagging_full_follower_counts_as_quorum.md).

**Symptom.** With one voter down, writes got 1021 although the leader had space and the other follower had 400 MiB.

**Cause.** A store below its reserve pulled no snapshot.

**Fix.** The request for a snapshot says whether the live voters are a quorum without its receiver. If not, a full store copies it, as long as the rest fits above the level at which its disk counts as exhausted.

**Not covered.** A snapshot that does not fit. The old replica is deleted only once the new one is complete.

**Test.** `TestFullVoterCopiesASnapshotToRestoreAQuorum` in `store`.
