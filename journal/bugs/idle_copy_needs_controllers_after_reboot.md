# An idle partition needed the controllers after a reboot

**Found by** a model that did not write the code, by reading [the rule for new copies](../missing-state.md) and scripting it on processes.

**Symptom.** A store had missed splits and copied the children. At a later reboot of all stores without the controllers, the children without a write since elected no leader.

**Cause.** A copy counts as unconfirmed at each start until its log has a later entry, and an idle partition has none.

**Fix.** The leader appends an empty entry when a voter has installed a snapshot of its whole log. Earlier releases apply it like the one that starts a term.

**Cost.** One entry for each such copy.

**Test.** `TestIdleCopySurvivesARebootWithoutControllers` in `simulation`.
