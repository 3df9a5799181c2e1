# `backup` retried "no such file" on a machine without the archive

- **Found by:** A model that did not write the code, which ran it on a machine of a fleet that lacked the mount.
- **Symptom:** It retried for a minute without naming the cause.
- **Cause:** A missing archive looked like a missing file.
- **Fix:** A directory archive without the cluster's directory has its own error, with which the command ends at once.
- **Test:** `TestBackupNamesAnArchiveThatIsNotMounted` in `test/changefeed`.
