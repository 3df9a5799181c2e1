# A controller that crashed during its removal could not restart

**Found by** a model that did not write the code, with random operator procedures on processes.

**Symptom.** With two controllers, or four with one down, the leader was killed during its own `controller remove`. Its next start exited with "was removed from the
cluster" although it was still a voter, so no controller led. The message advised deleting a disk that the quorum needed.

**Cause.** The removal is saved before the membership changes. `joinController` refused the id at once, up to 1 s before the supervision would finish the change.

**Fix.** The refusal waits until the leader's descriptor no longer has the member. Until then the controller votes, is not ready, and repeats its request.

**Test.** `TestControllerThatCrashesDuringItsRemovalVotesUntilItEnds` in `controller`.
