# A running copy of a store votes through the shared connection

**Found by** a model that did not write the code, in one seed of `TestChangeFeedUnderRandomFaults`. No release had the bug.

**Symptom.** While a copy of store 1 ran beside it, a commit that its leader had applied was replaced.

**Cause.** Two stores had begun to share the connection that the lower id dials. The copy, which nobody can dial, thus received Raft messages, and one replica voted and acknowledged from two disks.

**Fix.** A store uses the accepted connection only if its last batch echoes a timestamp. A process can have got its first one only through the store's address.
A [challenge](displaced_store_keeps_voting.md) has since replaced the timestamp.

**Test.** `TestCloneReceivesNoRaftMessages` in the simulation.
