# Full disks could not be freed

**Found by** models that did not write the code, with data directories on file systems that they filled.

**Symptom.** DDL hung and blocked reads, and no command freed the space.

It had two causes. Each file has its fix and its tests:

- [Stores refused the commands that delete data](ddl_hangs_on_full_disks.md): `TestSchemaChangesWorkOnFullDisks`.
- [A store without a free byte could neither flush a deletion nor start](store_cannot_start_on_full_disk.md): `TestFollowerKeepsTheSpaceToDeleteItsReplica`.
