# A restore onto full disks did not say why it waited

- **Found by:** A model that did not write the code, restoring onto stores with small disks.
- **Symptom:** It repeated "loading: 4 of 4 parts". The error would have come after two minutes.
- **Cause:** The loader repeated refused requests silently.
- **Fix:** Once a request has failed for 5 s, `restore` and `import` print its error every 5 s.
- **Test:** `TestLoadReportsTheReasonOfItsWait` in `internal/kv/ingest`.
