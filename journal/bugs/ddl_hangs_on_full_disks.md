# DDL hung on full disks, and made its table unreadable

This is the DDL part of `full_disk_cannot_be_freed`.

**Found by** a model that did not write the code, by filling the stores to their reserve.

**Symptom.** `TRUNCATE` and `ALTER TABLE` never returned, and reads of their tables got 1021.

**Cause.** Stores refused schema pushes, drops and purges like any write. A `TRUNCATE` could not place the groups of its global indexes either.

**Fix.** Those three commands may use the reserve, and `TRUNCATE` may place its empty groups on full stores. A statement that purges a table from full disks is answered
when they have space again, or after 30 s. `CREATE INDEX` and a new table group get 1021.

**Tests.** `TestSchemaChangesWorkOnFullDisks` and `TestTruncateOnFullDisksWaitsForItsSpace` in `controller`.
