# An increment did not store its NOW()

- **Found by:** A model that did not write the code, reading 39797418 and scripting two successive transactions on one connection.
- **Symptom:** After a multi-partition commit had stored a future time, `SET n = n + 1, run_at = NOW(6)` kept that time in 97 of 200 rounds. No released version has this bug.
- **Cause:** The [attempt to keep later update times](shared_increment_reverses_update_time.md) took a committed but unresolved increment for a concurrent one.
- **Fix:** That attempt is reverted.
- **Test:** `TestSharedIncrementStoresAllItsConstants` in `sqlengine` covers the rule that both regressions broke, but does not force the unresolved state.
