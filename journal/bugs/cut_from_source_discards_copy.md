# The controller dropped a copy that its target would have resumed

- **Found by:** A model that did not write the code, by reading the planner and scripting the interleaving on processes.
- **Symptom:** After a cut of 22 s from its source, a copy of 300 MiB started over elsewhere.
- **Cause:** The target waits 2 s plus 0.1 s a MiB, and the controller waited 15 s plus 0.01 s a MiB.
- **Fix:** Both use `protocol.GetCopyResumeTimeout`, and the controller waits longer.
- **Cost:** A stuck move of over 55 MiB is dropped up to 47 s later.
- **Test:** `TestMoveWaitsAsLongAsItsTargetWaitsForTheSource`.
