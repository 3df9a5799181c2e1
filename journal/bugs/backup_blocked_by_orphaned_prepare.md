# A drop after a router crash made every backup fail

**Found by** a model that did not write the code, by killing a router during two-phase commits and dropping their primary table.

**Symptom.** Backups failed with "a transaction whose outcome is in table group 16, which is being dropped", until a request met that transaction.

**Cause.** An undecided transaction stays prepared in its idle secondaries. The backup refused any whose primary's group was not in the catalog.

**Fix.** A group is deleted only after its commits are resolved. So the backup asks whether the group still has routes, and if not, pins again and takes
those transactions for aborted. The check must precede the pins: a group that is deleted later may have held their commit records.

**Cost.** One more pause in such a backup.

**Test.** `TestBackupOmitsAPreparedWriteWhosePrimaryIsDropped` in `controller`.
