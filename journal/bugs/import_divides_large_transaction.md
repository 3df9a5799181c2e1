# A source transaction above 16 MiB was applied in parts

- **Found by:** The importer's author, who recorded it as open. No release had the bug.
- **Cause:** The cluster cannot commit it whole, and the importer divided it without asking.
- **Fix:** The import stops before it. `--split-transaction` accepts the parts for that one id.
- **Test:** `TestBinlogEvents/*/large` in `test/migration`.
