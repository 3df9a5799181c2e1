# A full voter that needed a snapshot counted for the quorum

**Found by** a model that did not write the code, with a random walk of the stores' free space.

**Symptom.** With one exhausted follower and one full follower that was far behind, writes got 1180 and `DROP TABLE` did not return.

**Cause.** A full store pulls no snapshot, yet it counted as a voter with space. The leader proposed rows, the exhausted follower
[dropped them](two_full_followers_block_reads_and_drop.md) as not needed, and all later entries waited.

**Fix.** The leader does not count such a voter, and refuses with 1021. A follower treats rows as needed once the leader has failed for a second to commit them without it.

**Test.** `TestFullVoterThatNeedsASnapshotCountsForNoQuorum` in `store`.
