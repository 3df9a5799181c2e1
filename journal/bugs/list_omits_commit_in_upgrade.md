# A list omits an earlier commit at the end of an upgrade

**Found by** CI, once, in `TestRollingUpgradeFromVersion4UnderLoad`. **Open.**

**Symptom.** A list that began at second 50.7 of 56.6 showed a write without an earlier one.

**Cause.** Unproven. Lists below cluster version 5 [do that](../list-snapshots.md), and the test required otherwise of them. The version rose at about that time, but the log did not say when.
So it is not excluded that this list ran under version 5 or across the switch, which would be a new bug.

**Test.** The upgrade tests now log that time. They expect this one violation of lists that began before it, and fail for a later one.
