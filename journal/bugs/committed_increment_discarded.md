# A committed increment was skipped

Found by a model that did not write the code, by reading the resolution for ignored errors and then running it on real processes.

**Symptom.** Half of an acknowledged transaction was missing, without a fault: beside a column type change, after `ADD COLUMN` on a row near 1 MiB,
or after two increments that together passed 1 MiB.

**Cause.** The resolution encoded the whole row with the current schema. That checks write guards and the size limit, and writes out the defaults of
added columns. Its error was ignored, and the old row stayed.

**Fix.** The resolution replaces only the assigned values in the encoded row (`Schema.ReplaceColumn`), which no schema change can refuse. The prepare admits
an increment only if the row has room for the longest values of all members; otherwise it is an ordinary update, which gets 1118 before the commit. A failure
at the resolution now stops the replica. Encoding the row without its checks was rejected: backups refuse a row over 1 MiB.

**Cost.** Increments of a row within 113 bytes for each column of the limit are prepared one at a time. Old and new stores must agree, so the fix applies to
increments that are prepared at cluster version 3 (`PreparedIncrement.is_applied_in_place`). Until then [new nodes avoid the old rule](committed_increment_discarded_during_upgrade.md).

**Tests.** `TestCommittedIncrementSurvivesSchemaChange`, `TestIncrementsNeverExceedRowLimitTogether`, `TestReplaceColumnChangesOnlyThatColumn`.
