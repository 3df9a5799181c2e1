# A stalled import left a hidden table

- **Found by:** A model that did not write the code, by reading. No release had the bug.
- **Symptom:** A rerun had published the tables, and one had been renamed or dropped. The first run then created it again, hidden, and advised dropping the import's tables.
- **Cause:** A creation had only the free name as its fence.
- **Fix:** It names a catalog version, after which the process has checked that the copy is not published. If it is, the run ends as a repeated command does.
- **Cost:** One more read of the catalog and of the import's state for each table, repeated after 200 ms if the catalog changes meanwhile.
- **Test:** `TestImport/stalled_mariadb` in `test/importcopy`.
