# Two concurrent foreign keys of one name blocked all DDL

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Both statements succeeded, and even `CREATE DATABASE` then got 1826.
- **Cause:** A pending key that followed its duplicate in the catalog was ignored, and each change validated all names.
- **Fix:** The second statement waits and gets 1826. Only a change that introduces a duplicate is refused, so such a catalog stays usable.
- **Test:** `TestConflictingChangeWaitsForARunningAlter` and `TestDuplicateKeyNamesOfAnEarlierReleasePreventNoChange` in `controller`.
