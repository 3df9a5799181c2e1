# A failed controller forget stayed in force

**Found by** a model that did not write the code, by following the advice of `status` after a power loss.

**Symptom.** Long after the failed command, DDL was acknowledged from one disk, and was lost with it.

**Cause.** The command marks the controller in the memory of its peers, and then removes it. Nothing cleared the mark if the removal failed and the controller returned.

**Fix.** The mark ends with the first message from that controller. A replica that answered in its place starts a new term, which discards the invented acknowledgements.
The command refuses, and `status` does not advise, a `forget` that leaves no majority.

Clearing the marks when the command fails was not built: with five controllers, two `forget` commands can be needed before there is a leader.

**Tests.** `TestForgottenControllerThatReturnsCountsAgain` in `controller`; `TestForgetThatLeavesNoMajorityIsRefused` in `test/operations`.
