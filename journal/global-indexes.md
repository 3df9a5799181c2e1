# Global secondary indexes

## Problem

A local index needs a seek for each hash prefix. On 2,000,000 orders a lookup by payment reference took 686 ms, an UPDATE by it was
refused with 1197, and a unique key without the partition columns with 1503.

## Decision

The entries are the rows of a derived table in a group of their own, and the router writes them in the row's commit. Splits, moves,
locks, lists and validation then apply to them unchanged. Only this design was built and measured; the others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Catalog | The entry table is derived from the index | A hidden table: every ALTER, RENAME and listing would have to handle two |
| Entry columns | The table's positions, NULL where not stored: one byte each | A projection: filters and decoders would need a mapping |
| Hash vector | First column, then a hash of the whole key | All columns: a buyer's list would visit one vector for each order |
| NULL in the first column | No entry | One: unpaid orders would be the hottest value |
| Build | Push the schema, then backfill in validated batches | A delete-only state: a partition accepts one version, so no older write follows a newer one |
| Drop | Make it non-public, fence its partitions, then remove it | One step: an old router could read entries that nobody maintains |
| Rows read through the index | Validated as one-key ranges | Row checks: a locking scan could not forget them when it repeats |

## Results

Lookups cost the same at 50,000 and 500,000 rows (docs/indexes.md). The target of 1.7 times the CPU is missed for a one-row insert:
3.0, 3.4 and 3.3 times in three alternating rounds. One log entry becomes a prepare, a commit, a resolution and the removal of the commit
record. Batching the last two across transactions is untried.

## Failures

The differential test found that the stores counted entries as affected rows, and that a commit could not push the entry table's
schema when it had written entries without reading any. The second also made the backfill repeat for ever.
