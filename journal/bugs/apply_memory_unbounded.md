# One small statement took every replica over `--memory`

Found by a model that did not write the code, which looked for work that a request's size does not bound, and watched the memory of real stores.

| Statement | Cause | Fix |
|---|---|---|
| An upsert of 23 KB over 2,700 rows of 200 KB | The router counted only the request. Each partition allowed 128 MiB, on up to 32 appliers | Each request carries a budget, and the parts of a commit share 16 MiB of rows. `MemoryGate` bounds the appliers together |
| A load of 120,000 rows with 30 indexes | No limit counted index entries | They share a budget of 64 MiB |
| A split into 256 pieces of a group with 180 tables | One batch held every schema for every piece, and a restart compiled each copy | The children's metadata is committed in parts, before the batch that creates them. Partitions share compiled schemas, and pieces share saved outcomes |
| A prepared update of 80 MB, then a rebuild | A fragment is one value, and a snapshot chunk has at most 64 MiB | A large value is copied in parts |

The same kind, found while fixing these: many such commits at once, each within the limits, kept their sum prepared; and nothing limited the bytes that a
commit read, or the operands that its filters evaluated. A router now reserves what its large commits prepare, a store keeps large prepared rows only on disk,
and reads have a budget of 1 GiB. A heap profile also showed that a compaction holds about nine copies of a value, so a fragment is now saved in parts of 1 MiB.
Eight commits of 60 MiB of index entries in one partition took a store of 55885d9 to 913 MiB, and a fixed one to 567 MiB.

**Rejected.** Counting index entries within the 16 MiB would refuse the documented batches of 10,000 rows on a table with 15 indexes. Refusing a split
would leave a hot value unsplit, and would not help a store that already has the entry.

**Costs.** Statements beyond the new limits get 1197. A multi-partition statement that writes more than the router estimates repeats some prepares, with four
times the budget each time. The commit of a large fragment reads it back. Each write request is 19 bytes longer. Budgets and fragment parts start at cluster version 3; the other fixes change no result and apply at once.

**Recovery.** Three stores of 55885d9 were killed by each statement, and then started on the fixed binary with all acknowledged rows.

| Statement | `--memory` | Peak after the upgrade |
|---|---|---|
| Split | 1 GiB | 335 MiB |
| Load | 1 GiB | 963 MiB |
| Upsert | 512 MiB | About 1,200 MiB; with a kill at 768 MiB, the stores were up after 18 s and five more kills |

The old entries of that upsert leave values of 90 MB, which Pebble compacts. Their form is replicated state, so it cannot change.

**Tests.** `TestRewrittenRowsCountAgainstLimit`, `TestIndexEntriesCountAgainstLimit`, `TestLargeCommitsWaitForPreparedBytes`, `TestReadsCountAgainstBudget`,
`TestProbedIndexEntriesCountAgainstBudget`, `TestExpressionsCountAgainstBudget`, `TestLargeRequestsExceedMemoryGateOneAtATime`, `TestSplitHoldsMetadataOfFewPieces`, `TestSnapshotCopiesLargeFragmentInParts`,
`TestLargePreparedValuesLeaveMemoryAndAreCommitted`, `TestPinKeepsPreparedValuesThatAreOnlyOnDisk`.
