# A stale voter led alone after forget or remove

**Found by** a model that did not write the code, by reading the invariant of the proxy, and then cutting one store off during a substitution.

**Symptom.** After `store forget C` or `store remove C`, B served its old rows beside the real group, and acknowledged updates were lost for good.

**Cause.** B answered in C's place whenever its own descriptor had only those two voters. C could have committed without B in three ways: with a substitute,
with the new voters after a joint configuration whose end B had not seen committed, or with a third voter before B's joint configuration began.

**Fix.** A replica first runs a `proxyCheck`. It asks the controller for later descriptors and for a grant to C, and asks every remaining old voter
and that grant's learner for its log. It answers for C only if none is ahead. Stores no longer read messages from a forgotten store, and the controller grants it no substitute.

The check could block a partition that has all its data, so two things were added. A third voter of a joint configuration may answer for C too, since it can have the longest log.
And B copies a snapshot from a substitute that is ahead but still a learner.

| Option | Result |
|---|---|
| A grant from the controller for one generation | Not built. The directory can be behind, so it misses the joint cases, and it would need a new protocol in a rolling upgrade. |
| Repeat the recovery of a restart | Not built. It waits for every learner, and the usual learner is a dead store. It also stops the replica from following a real leader. |

**Cost.** The survivor of two voters with a learner needs one answer from the controller. It waits for that learner if C had a grant for it.

**Tests.** `forget_test.go` in the simulation. The three forced cases fail at 55885d9, and so do 3 of the 6 default seeds of `TestRandomForgetsDuringPromotions`.
