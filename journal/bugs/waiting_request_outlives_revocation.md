# A request that waits for an election passes a revocation

**Found by** the model that wrote the code, by reading the invariant of `admitByAccounts`. No release had the bug.

**Symptom.** A follower that had missed a `REVOKE` admitted a cut-off router's request, held it for the election, and served it as the leader.

**Cause.** The router's accounts version was checked on arrival only. The election is what tells such a store of the revocation.

**Fix.** It is checked again when the wait ends.

**Test.** `TestWaitingReadIsServedByTheNewLeaderUnlessItsAccountsAreStale` in the simulation.
