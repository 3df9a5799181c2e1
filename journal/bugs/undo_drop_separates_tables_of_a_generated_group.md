# Two restored tables of a generated group got two groups

- **Found by:** A model that did not write the code, which dropped both tables and restored each with `--table`.
- **Symptom:** An order and its items were in different partitions, with exit status 0.
- **Cause:** The group had gone with its last table, so each restore created one.
- **Fix:** A table whose group is gone joins the present group of another of its former members, if that fits.
- **Test:** `TestRestoredTableJoinsTheNewGroupOfAnotherMember` in `internal/tool/backup`.
