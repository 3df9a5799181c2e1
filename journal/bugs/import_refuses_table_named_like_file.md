# An import refused a dump with a table named `t.sql`

- **Found by:** A model that did not write the code, by reading. No release had the bug.
- **Cause:** The table's name ended at the first `.sql` of a data file's name.
- **Fix:** It is the longest name with a schema file that is followed by a data file's suffix.
- **Test:** `TestImport/dump_mariadb` in `test/importcopy`.
