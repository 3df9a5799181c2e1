# A full voter repeated a snapshot that did not fit

**Found by** a model that did not write the code, by giving a lagging voter less space than its snapshots need, and killing another store.

**Symptom.** 50 to 120 failed copies a second, each with a warning in the log and a snapshot opened on the only healthy store.

**Cause.** A full store [starts a copy that a quorum needs](full_voter_restores_no_quorum.md) before it knows the size, and nothing remembered the failure.

**Fix.** While the store is full, it repeats such a copy after 5 to 10 s. Once it is no longer full, it copies at once.

**Cost.** If freed space lets the snapshot fit but leaves the store full, the quorum returns up to 10 s later.

**Test.** `TestFullVoterBacksOffFromASnapshotThatDoesNotFit` in the store package.
