# The restore of a child table could not be rerun after a cascade

- **Found by:** A model that did not write the code, by reading [when the foreign keys are added](restored_child_has_orphans.md), and killing `restore --table` at that step.
- **Symptom:** After an update of a parent's key, each rerun failed with `has 30300 entries after the load, expected 30000`, and advised another.
- **Cause:** The key stayed on the unpublished table, so the update cascaded. A rerun overwrites the rows, but deletes none of the keys that the cascade has written.
- **Fix:** A rerun that counts excess keys drops the unpublished table, and loads a new one.
- **Cost:** A second load. With `--share`, the other processes must be run again too.
- **Test:** `testRerunAfterCascade` in `test/changefeed`.
