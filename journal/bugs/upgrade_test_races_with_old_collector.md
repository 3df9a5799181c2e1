# The upgrade test raced with an old binary's exit

- **Found by:** A model that did not write the code, in a full CI run on an idle machine.
- **Symptom:** `TestRollingUpgradeUnderLoad` failed now and then with an unexpected exit of the collector.
- **Cause:** The test was wrong. It added a collector with the old binary, which has no `feed` command, and killed it to swap the binary. If the process exited first, the exit failed the test.
- **Fix:** The collector starts with the new binary. The load, the limits and the checks are unchanged.
