# New backups kept format version 1

**Found by** a model that did not write the code, by restoring a new backup with f897b38.

**Symptom.** That release called the backup intact, loaded it, showed the hidden row id as a column and failed on the accounts.

**Cause.** The version described the files' framing, but not the catalog in the manifest.

**Fix.** The manifest's version is its catalog's cluster version. A restore also refuses a cluster whose version is lower than that.

**Cost.** 55885d9 reads only version 1, so it refuses this release's backup of a version 2 cluster, which it could have restored.

**Test.** `TestBackupHasTheFormatVersionOfItsCatalog` in `controller`.
