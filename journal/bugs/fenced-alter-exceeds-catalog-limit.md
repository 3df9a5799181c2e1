# An ALTER TABLE with RENAME never ended in a full catalog

- **Found by:** A model that did not write the code, listing the errors of the steps that cannot be undone, with a script on real processes.
- **Symptom:** The table's statements got 1213 for good, and `DROP TABLE` waited.
- **Cause:** The catalog's 8 MiB were checked only at the commit of the final definition, which follows the fence and is repeated without end.
- **Fix:** The job reserves its growth before the fence. The last update of a fenced or reverted job, and any update that does not enlarge the catalog, is exempt.
- **Cost:** A change measures the catalog up to three times instead of once.
- **Test:** `TestFencedChangesEndInAFullCatalog` in `controller`.
