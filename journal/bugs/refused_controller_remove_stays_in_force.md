# A `controller remove` that answered "not removed" took effect later

**Found by** a model that did not write the code, with concurrent operator commands on processes.

**Symptom.** Of two concurrent removals, only one was safe. The other answered "not removed", but its controller was removed once a stopped one returned or a new one joined.

**Cause.** The quorum check and the saving of the removal ran outside the membership lock, and the check counted voters whose removal was saved. So both were saved.
The client's retry then failed the check, while the supervision went on to finish the saved removal.

**Fix.** The check, the saving and the change hold the lock. A new removal needs a running majority both now and after the saved ones have ended.
A saved removal that lacks a majority answers "the removal is pending". A leader confirms its leadership before it refuses.
`controller forget` said "is not removed" after any error, also a timeout, and now says "is not confirmed".

**Remaining.** A saved removal cannot be cancelled.

**Tests.** `removal_test.go` in `controller`, first `TestRefusedConcurrentControllerRemovalHasNoEffect`.
