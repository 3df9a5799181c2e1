# A store was elected twice in one term

**Found by** a model that did not write the code, by reading the Raft library, and then slowing one store's log before killing all three.

**Symptom.** Acknowledged rows vanished, and replicas differed, with no disk lost or rolled back.

**Cause.** `MsgVote` left before the candidate's term was durable. etcd raft delays only the candidate's vote for itself, so two peers elected it.
It led, crashed, restarted in the previous term, and won the same term again with other entries at the same indexes.
`answerProbe` had the same mistake: it reported a fence term that a crash could undo.

**Fix.** Vote requests wait for the log write of the term, and the campaign's timeout starts only then. A report carries the durable term,
and is repeated after the write. The first version withheld the report, so a peer with a stalled disk would have blocked a rebooted replica.

**Cost.** An election takes one more log write in sequence. Ignoring the responses until then would overlap the two writes, but lets a message leave that depends on an unsaved term.

**Tests.** Every simulation run checks that a term is won by one process, and that one index and term name one entry with one predecessor.
`TestCandidateWithASlowLogWinsATermOnce`, `TestFenceTermIsDurableWhenItIsReported` and `TestRandomCrashesDuringSlowLogWrites` fail at 55885d9.
