# One small statement took every replica over `--memory`

Found by a model that did not write the code, which looked for work that a request's size does not bound, and watched the memory of real stores.

| Statement | Cause | Fix |
|---|---|---|
| An upsert of 23 KB over 2,700 rows of 200 KB | The router counted only the request. Each partition allowed 128 MiB, on up to 32 appliers | Each request carries a budget, and the parts of a commit share 16 MiB of rows. `MemoryGate` bounds the appliers together |
| A load of 120,000 rows with 30 indexes | No limit counted index entries | They share a budget of 64 MiB |
| A split into 256 pieces of a group with 180 tables | One batch held every schema for every piece, and a restart compiled each copy | The children's metadata is committed in parts, before the batch that creates them. Partitions share compiled schemas |
| A prepared update of 80 MB, then a rebuild | A fragment is one value, and a snapshot chunk has at most 64 MiB | A large value is copied in parts |

The same kind, found while fixing these: many such commits at once, each within the limits, kept their sum prepared; and nothing limited the bytes that a
commit read, or the operands that its filters evaluated. A router now reserves what its large commits prepare, and reads have a budget of 1 GiB.

**Rejected.** Counting index entries within the 16 MiB would refuse the documented batches of 10,000 rows on a table with 15 indexes. Refusing a split
would leave a hot value unsplit, and would not help a store that already has the entry.

**Costs.** Statements beyond the new limits get 1197. A multi-partition statement that writes more than the router estimates repeats some prepares, with four
times the budget each time. Each write request is 17 bytes longer. Budgets are sent from cluster version 3; the other fixes change no result and apply at once.

**Recovery.** Three stores of 55885d9 were killed by each statement, and then started on the fixed binary with all acknowledged rows.

| Statement | `--memory` | Peak after the upgrade |
|---|---|---|
| Split | 1 GiB | 335 MiB |
| Load | 1 GiB | 963 MiB |

**Tests.** `TestRewrittenRowsCountAgainstLimit`, `TestIndexEntriesCountAgainstLimit`, `TestLargeCommitsWaitForPreparedBytes`, `TestReadsCountAgainstBudget`,
`TestExpressionsCountAgainstBudget`, `TestLargeRequestsExceedMemoryGateOneAtATime`, `TestSplitHoldsMetadataOfFewPieces`, `TestSnapshotCopiesFragmentAboveLargestChunk`.
