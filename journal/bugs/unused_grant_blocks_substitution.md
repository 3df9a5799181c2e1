# An unused substitution grant blocks a later one

**Found by** a model that did not write the code, by pausing and killing processes.

**Symptom.** Of three stores, C is dead and demoted. B pauses for 2 s, during which C runs for 0.1 s. A and B then serve. When A dies and C returns, the partitions are
unavailable until A returns. No row is lost.

**Cause.** A's grant ends only with a promotion (`hasSubstitutionEnded`), so B gets none.

**Options**, judged by reading.

| Option | Result |
|---|---|
| End the grant after a timeout, or when both voters send heartbeats | Unsafe. A may be cut off from B only, and be promoting C. |
| End it when A reports that it leads with B | Unsafe. The grant is valid for its whole generation: `receiveGrant` accepts a delayed reply once B is silent again, while B could get the next grant. |
| End it at any newer generation | Unsafe. A substitution commits membership changes too, and continues across them. |
| A releases it: with no substitution active, it commits a new generation with B's real acknowledgement, then names the old generation to the controllers | No counterexample found. The commit shows that A's log is current and has no promotion, and the generation invalidates delayed replies. Not built. |

The last one needs a new request from cluster version 3, and rules for a release that races with a new request, and for a rollback of A or C to before the release.
The grant is also what makes a restarted voter wait for its learner, and what `store forget` consults. A mistake there loses acknowledged writes, so it needs its own
round of random simulations. It would not cover a failure of A before the release.

**Fix.** None of those. A grant names its learner's replica id, and no substitution commits that learner's removal. So once both voters run and the learner's store
does not, the controller replaces the learner by a new replica id on the same store, in one entry. When it has saved that descriptor, it deletes the grant.

*Safety.* Both voters have that entry, and so all earlier ones. A delayed reply names an old generation and a replica that is no member.

*A failure.* One random run of 30 then hung. The granted voter rebooted with the replacement in a log but not committed, and waited for a report from the new learner, whose store still ran the old one.
A store that reports an earlier replica now counts like one whose learner has never run.

**Cost.** The returning store copies those partitions instead of catching up from the log. A failure of A in the seconds before the replacement still blocks them.

**Test.** `TestSubstitutionFollowsAnUnusedGrant` in the simulation.
