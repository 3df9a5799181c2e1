# An interrupted controller remove was never finished

**Found by** a model that did not write the code, by interrupting the removal of the leader.

**Symptom.** The controller stayed a learner for good, and its next start exited with "was removed from the cluster".

**Cause.** The leader saves the removal, hands over, and leaves the rest to the client's retry. The supervision skipped removed members.

**Fix.** The supervision finishes the removal once the other voters have a running majority.

**Test.** `TestInterruptedControllerRemovalIsFinished` in `controller`.
