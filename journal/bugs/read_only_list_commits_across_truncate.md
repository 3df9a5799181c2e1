# A read-only transaction committed across a TRUNCATE or RENAME

**Found by** a model that did not write the code, by replacing a table between a list and a later read.

**Symptom.** The transaction saw an order without its item, a state that never existed, and committed.

**Cause.** Later reads were checked against the partition's log of changed keys since the list. The new table's keys are not in that log.

**Fix.** A transaction is serialized at its list only if each table that it read had the same id and version in the catalog at its start. Otherwise it is validated.

**Test.** `TestFence/ReadOnlyList` in `sqlengine`.
