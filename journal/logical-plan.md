# A logical plan and one cost function

## Problem

The planner ordered tables by a score of their equalities, while it compiled each block, innermost first. So an outer join stayed outer, a subquery ran after its outer table,
and a derived table never saw the filter outside it. Each of those scanned a whole table where MySQL reads an index. In a transaction the scan was also validated, so
Vendure 3.7 completed 3 of 18 concurrent checkouts. Five thresholds (1,000, 2,000, 4,000 and 8,000 lookups, ten keys for each) decided when a join stopped looking up, and caused three known issues.

## Design

| Part | Choice | Rejected |
|---|---|---|
| When to plan | After the outermost block is compiled, outer blocks first | Planning a derived table again for each pushed filter: the first plan would already have counted rows |
| Pushed filter | A copy of the condition that the outer block still checks. Expressions are closures, so the copy runs the original on a row of the inner columns | Merging derived tables: MySQL's types and rounding depend on whether it merges, and the compiler already imitates that |
| Join with a derived table | Its block runs for each outer row, with the join conditions, if the outer side is narrow | Always: those runs do not overlap their round trips |
| Semi-join | First match, or the subquery's distinct keys first. An uncorrelated `IN` stays a list of keys unless lookups are cheaper | Always a join: the list keeps the order and limit of a single table |
| Join order | Greedy from up to eight first tables; a later one must halve the cost | Dynamic programming: the estimates are too coarse to pay for it |
| Sizes | Fixed selectivities. If the first table has no equality on a key, count up to 1,000 rows of each candidate, then 16,000 | Cached statistics: whether a write gets 1197 would depend on their age |
| Lookups or a scan | Scan once the lookups have cost as much, checked by a count at each doubling | |

Costs are in scanned rows: 8 for a batched lookup by primary key, 32 for a range, 256 for a round trip, 1,024 for a range in 256 hash vectors. They are round guesses from the times below, not fitted.

## Locks and validation

- **Two passes**, first without locks and then locking the joined rows, was designed and not built. The commit must still validate the rows that joined nothing, so their writers would
  no longer wait but fail the statement with 1213. The join order that reads the fewest rows helps both.
- **Dropping the lookups' checks after the scan** was designed and not built. It needs each lookup's digest recomputed from the scanned rows, per index. Collecting 7,800 outer rows
  before the first lookup avoids the double count with no change to the commit.
- A transaction now looks up far more rows before it scans, and it could not overlap lookups of ranges. It now reads 16 ranges as one scan and divides the rows, also in a global index.
- **Wrong guess:** charging 1,024 for a lookup in all hash vectors of a seller made a transaction scan after 244 of them. `RepeatedScans` and `DisjointLookups` then got 1213 from unrelated rows.
  The commit merges such lookups, so they count 128.
- Starting with the small table locked a product that the other conditions rejected. Such lookups are now scans of one key with the filter.

## Results

Three stores and a router on a shared, busy 32-CPU machine; one client; median of at least three runs, in ms. Differences under a factor of two are noise. Each table has the stated rows.

| Query | Before: 26,000 | 260,000 | After: 26,000 | 260,000 |
|---|---|---|---|---|
| `LEFT JOIN` with a key of the right table | 229 | 1,134 | 3.1 | 2.5 |
| `EXISTS` with a key of the inner table | 122 | 597 | 1.9 | 2.0 |
| `id = ? AND id IN (SELECT ...)` | 173 | 962 | 3.0 | 2.2 |
| A key outside a derived table | 40 | 224 | 0.6 | 0.2 |
| The same with `GROUP BY` | 188 | 1,051 | 4.6 | 4.2 |
| One order joined to that derived table | 216 | 1,213 | 6.1 | 4.2 |
| `id = ? OR order_id = ?` | 19 | 107 | 5.0 | 4.0 |
| A large table joined to one of three rows | 99 | 240 | 16 | 7.6 |
| `seller = ? AND shipped IS NULL` | 4.8 | 52 | 2.1 | 4.8 |
| Two whole tables by key | 439 | 1,575 | 286 | 971 |
| `NOT EXISTS` over two whole tables | 981 | 3,341 | 167 | 924 |
| A poll by `updated_at`, global index | 21 | 112 | 30 | 96 |
| The same, `LOCAL` index of a table partitioned by seller and id | 6.3 | 15 | 6.5 | 4.3 |
| `seller = ? AND ref LIKE 'r1003%'` | 6.2 | 72 | 1.0 | 5.2 |

The budget alone made whole-table joins slower than the thresholds, 2.7 to 4.8 s against 1.7 to 2.4 s, because thousands of lookups came first, twice if the query restarted on a snapshot.
Collecting 16,000 outer rows first gave 1.3 s for the anti-join. Expecting four times as many when more follow took the join by key from 2.4 to 1.0 s.

Vendure 3.9.1, without its full-text search plugin, completed 18 of 18 checkouts of six concurrent buyers in three runs, if each bought another product. With one product for all it completed 12 to 14:
`addItemToOrder` got 1213 at `COMMIT`, probably because it reads stock that another checkout changes, and Vendure does not retry that.
At c9e959dd that was 13 of 18 in two runs. After `SET GLOBAL transaction_isolation = 'READ-COMMITTED'` it was 18 of 18 in three runs, and the allocated stock rose by exactly 18 each time.
So the refused commits depended on a plain read, which MySQL's `REPEATABLE READ` does not check. The default stays serializable.

The first search kept a set of sources for each step, and estimated the outer join again for each `IN`. A query with 200 of those took 5.2 s to plan, and one of 61 tables 0.3 s.
With bit sets and one estimate they take 91 and 29 ms. The access path of a list, which is on the order path, has the same 23 allocations: 1.8 to 2.5 µs before and 2.4 to 2.5 µs after, in three alternate runs.

## What still grows with the table

- A range or order on the first column of a global index, such as that poll. The column is hashed, so it needs an index that is partitioned by range.
- A range of a column that is hashed with 64 bits, for the same reason; see [the known issue](bugs/acceptance_depends_on_partitioning.md).
- `LIKE` whose prefix has no ASCII letter or digit that can be varied (`a`, `z`, `0` and `9` cannot), and `NOT IN` with a nullable column, which reads its whole subquery.

## Testing

`TestRewrittenPlansMatchMySQL` found no wrong row in hotsplit, but five differences in which MySQL 8.4 had lost a condition on a derived table or returned unmatched rows for a self-join.
Four were checked against the data, and the fifth went away with `derived_merge=off`. The reference runs with those rewrites off. `TestIndexedQueriesVisitFewKeys` found that
`a IN (1, 2) AND a = 1`, which the propagation of constants produces, made a global index unusable.
