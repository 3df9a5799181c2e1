# No backup was completed over a slow link

- **Found by:** A model that did not write the code, which compared the timeouts in the code.
- **Symptom:** In the simulation, a backup failed when one file took 50 s.
- **Cause:** The 45 s of a store's upload were shorter than the timeout of its request to the archive.
- **Fix:** The timeout doubles after each expiry.
- **Test:** `TestBackupOutlastsSlowUploads` in `internal/tool/simulation`.
