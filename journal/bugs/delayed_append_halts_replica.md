# A delayed append could halt a correct replica

- **Found by:** A model that did not write the code, by reading the check for diverged replicas. It was reproduced with one node and scripted peers, not on processes.
- **Symptom:** A replica halted and reported lost writes although it had none.
- **Cause:** Any append that conflicted with a committed entry counted as proof, unless its term was below the replica's. But a replica can learn of a commit from a snapshot or a pre-vote, without the term of the leader that made it.
  A deposed leader of a term in between may hold another entry at that index, as in figure 8 of the Raft paper.
- **Fix:** Such an append is dropped. The replica halts only if the sender has committed the conflicting entry.
- **Cost:** A replica that has really diverged is shown as halted only once its leader commits without it.
- **Test:** `TestOnlyACommittedConflictHaltsAReplica`.
