# An import of a dump with a missing file succeeded

- **Found by:** The importer's author, who recorded it as open. No release had the bug.
- **Cause:** mydumper 0.10 lists neither files nor counts, and deletes empty files, so such a dump equals that of a smaller database.
- **Fix:** A dump needs the file `sizes`, the output of `wc -c *` after mydumper.
- **Cost:** One more step. A list that is written after the loss proves nothing.
- **Test:** `TestImport/dump_mariadb` in `test/importcopy`.
