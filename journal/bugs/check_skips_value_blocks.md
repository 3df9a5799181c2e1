# `check` did not verify value blocks

**Found by** a model that did not write the code, by reading Pebble's `ValidateBlockChecksums`.

**Symptom.** With a flipped bit in a value block, the verification of table files reported nothing. This was shown in a store test, not on a running cluster.

**Cause.** `ValidateBlockChecksums` of Pebble 2.1.7 reads the index of the value blocks, but not the blocks. Our table format always has them enabled: a flush or
compaction puts the older version of a key there while a snapshot retains it, as for a backup or a pinned query. The newest version is never there, so the replicas' checksums do not normally read them either.
The stores write no blob files: their `FormatMajorVersion` is below `FormatValueSeparation`.

**Fix.** `verifyValueBlocks` reads each value block of the file's layout. Turning value blocks off would not cover the existing files.

**Cost.** `check` reads each file's index blocks once more. Not measured.

**Test.** `TestCheckFindsDamageOfValueBlocks` in `store`. It also fails if the format comes to allow blob files.
