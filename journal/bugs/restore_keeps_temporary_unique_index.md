# A backup during DROP COLUMN restored a stricter unique index

**Found by** a model that did not write the code, with backups beside a loop of `ALTER TABLE`.

**Symptom.** The restored table had the column, and the unique index without it.

**Cause.** The router ran the statement as separate catalog changes, and a backup took any of the states between them.

**Fix.** That of [failed_alter_is_partly_applied](failed_alter_is_partly_applied.md): the definition changes in one step, and a restore reverts an unfinished one.

**Test.** `TestBackupDuringAlterRestoresThePreviousDefinition` in `controller`.
