# hotsplit check reported a group that was dropped meanwhile

**Found by** a model that did not write the code, by dropping a global index during a check.

**Symptom.** "no partition owns a part of its keys", in a sound cluster.

**Cause.** The check kept the list of groups from its start.

**Fix.** It accepts a failure in a group that has left the catalog. It reports a store's unassigned replica only if the same one stays.

**Test.** `TestCheckReportsNothingBesideTruncations` in `controller`.
