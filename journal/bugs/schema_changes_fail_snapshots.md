# Frequent schema changes failed dumps and backups

- **Found by:** A model that did not write the code, by dumping one database beside Django's migrations in another.
- **Symptom:** Beside 64 creations and drops of permanent tables a second, 5 of 10 dumps got 1213 at `SHOW TABLES`. `backup DIRECTORY` had the same limit.
- **Cause:** Both need a catalog that is the same before and after their instant, and gave up after 8 attempts.
- **Fix:** After two disturbed attempts (one for a backup), the controller starts no change of schemas or accounts for a moment. The comparison of the versions still decides. None of 20 dumps then failed.
- **Not chosen:** The catalog of the instant from timestamps of its changes. The controller's clock may lag, and the snapshot may lack that catalog's groups.
- **Cost:** Such a pause delays DDL, `GRANT` and `REVOKE` by 0.3 to 1.3 s. Two pauses are at least 0.2 s apart.
- **Failed attempt:** The first pause left out accounts. Beside four sessions that repeated `GRANT` and `REVOKE`, 37 of 356 snapshots still failed.
- **Tests:** `testSnapshotBesideSchemaChanges`, `TestBackupBesideSchemaChanges`, `TestCatalogPauseDelaysChangeOfAccounts`.
