# store forget accepted a majority

**Found by** a model that did not write the code, by following the advice of `status` after a power loss.

**Symptom.** Two of three stores were forgotten. Their partitions stayed unavailable, and their intact disks could not return.

**Cause.** The controller checked only that the store was silent.

**Fix.** It refuses unless each partition in which the store votes keeps a quorum of running stores. So the first of the two commands is refused too:
that store may be the one that returns. It also keeps one side of a substitution, whose writes the directory may not show yet.
`status` advises `forget` only where it would be accepted. `--force` gives such partitions up, so that the others can recover.

**Tests.** `TestForgetThatLeavesNoMajorityIsRefused` in `controller` and in `test/operations`; `TestForcedForgetGivesUpAMajority`.
