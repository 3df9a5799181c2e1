# check reported a store that was removed meanwhile

- **Found by:** A model that did not write the code, running `hotsplit check` beside a drain and a removal.
- **Symptom:** `check` exited 1 on a sound cluster, with "not inspected: connection refused".
- **Cause:** It listed the stores once, at its start.
- **Fix:** A failed inspection is no problem if the controller confirms that the store is no longer a member.
- **Test:** `TestCheckReportsNothingBesideARemoval` in `controller`.
