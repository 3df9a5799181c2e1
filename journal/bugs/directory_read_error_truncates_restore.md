# A read error inside a directory shortened a restore

- **Found by:** A model that did not write the code, which failed `getdents64` with strace.
- **Symptom:** `restore` exited with 0 and had 899 of 900 rows.
- **Cause:** `os.ReadDir` returns the entries before an error together with it, and the loop over them overwrote the error.
- **Fix:** That error fails the listing. The restore also requests the segment after the last listed one.
- **Test:** `TestErrorInsideADirectoryFailsTheListing` in `internal/kv/archive`, and `TestRestoreIsExactOrFailsAtEachFault` in `internal/tool/backup`.
