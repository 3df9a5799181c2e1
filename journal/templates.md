# Cached plans from the engine's planner

## Problem

Package `fastpath` had its own grammar, reserved words, name resolution, expression tree and access planner. The two planners chose
different indexes, `EXPLAIN` showed only the engine's choice, and each new rule (hidden columns, keyset bounds) was written twice.

## Options

| Option | Outcome |
|---|---|
| Cache syntax trees, and compile for each execution | Not built. The engine costs 2.4 times the router CPU ([plan-cache.md](plan-cache.md)), and cannot leave a request pending without a goroutine |
| Make the engine's closures read their parameters from an execution | Not built. Implicit conversions and result types depend on the parameters' types and values, and operators keep state in their closures, so all of `scalar` and `query` would change |
| Compile once with untyped parameters, and read a template from the result | Chosen |

## Design

- A text statement's shape, or a prepared statement's text, goes through `syntax` and `query` like any statement. Placeholders
  compile as NULL, which gets no implicit conversion. The tree is translated for the stores by the function that the engine uses,
  and package `expression` checks the actual types at each execution. If it refuses them, the statement is compiled with its values.
- A template must use every parameter. That one rule catches the literals that are not values, such as `ORDER BY 1`.
- Equalities on the whole primary key are resolved once. Any other query runs `planAccess` with its values at each execution, so
  there is no generic plan that could differ from `EXPLAIN`. That costs 36 allocations for a seller's list.
- Stores aggregate page by page and group by bytes. Each group comes with its first row, so the router's grouping is unchanged: it
  evaluates the keys on that row, merges by collation, and adds the partial results in place of the row's values. Rows and groups
  can be mixed, which covers old stores and transactions with writes. Floating-point sums stay at the router, because they depend on order.

## Measurements

An old router (ecb1c55) and a new one shared a cluster of 3 stores, with data on tmpfs, on 12 cores of an AMD EPYC virtual machine.
Other work kept its load average between 50 and 190, so only the comparisons count; the absolute times are inflated.

Router CPU in µs, three runs, with both routers loaded at once. Consecutive runs differed by up to 33% as the other work varied.

| `hotsplit bench` | Old, prepared | New, prepared | Old, text | New, text |
|---|---|---|---|---|
| `flash-sale --rate 3000`, for each request | 112, 107, 128 | 107, 106, 121 | 110, 117, 143 | 111, 116, 141 |
| `checkout --form decrement --hot-items 1000 --clients 64`, for each checkout | 214, 304, 332 | 205, 298, 325 | 281, 244, 288 | 282, 243, 285 |
| The same with `--form for-update` | 255, 257, 340 | 246, 265, 345 | 351, 292, 313 | 347, 290, 295 |

Median latency in ms from one connection, as the range of three alternating runs of 0.8 s or one query. The table has 2,000,000 orders, half
of them one seller's, and global indexes on the payment reference and the buyer. Only the row counts were checked here.

| Statement | Old, text | New, text | Old, prepared | New, prepared |
|---|---|---|---|---|
| `seller_id = ? AND order_id IN (?, ?)` | 1.4-3.2 | 1.5-2.1 | 1.5-4.1 | 1.4-2.7 |
| `payment_ref = ?` | 3.1-6.5 | 2.1-3.2 | 3.2-6.2 | 2.1-3.5 |
| A buyer's newest 20 | 6.0-10.6 | 5.1-7.7 | 6.4-9.7 | 5.2-7.8 |
| `UPDATE` by `payment_ref` | 5.9-12.6 | 6.7-10.9 | 7.4-11.2 | 5.4-9.7 |
| Keyset page with `OR`, at a random position | 11-13 | 10-11 | 11-12 | 10-11 |
| The same as a row comparison | 12-13 | 7-11 | 11-12 | 10 |
| `IN` of 100 and `IN` of 100 | 76-88 | 74-87 | 77-85 | 58-74 |
| Join of 20 rows by key | 4-15 | 12-14 | 13-15 | 12-16 |
| `SUM` of 1,000,000 rows | 1,556-1,958 | 588-661 | 1,767-1,848 | 490-734 |
| `GROUP BY` of the table, 5 groups | 3,933-4,224 | 759-918 | 3,413-4,160 | 804-865 |
| The same with 40,000 groups | 4,734-5,641 | 3,089-3,799 | 4,717-5,602 | 3,231-4,022 |

The sum's router CPU fell from 540-620 ms to 15-25 ms.

## Wrong guesses

| Guess | What happened |
|---|---|
| NULL passes through the compiler unchanged | Three places wrapped it or dropped the operator: dates in `BETWEEN` and row comparisons, strings, and negation. Answers stayed right, but `status = ?` was not cached. Only the count of cached statements in `TestCachedPlansMatchTheEngine` showed the last two |
| A template holds only its expressions | Their closures reach the compiler, and through it the catalog version and the session's memory account. Both references are now cleared |
| Aggregating at the stores never loses | With about one row for each group of a page, 40,000 groups took 6.1-6.6 s instead of 3.7-4.3 s. Such a scan now switches to rows |

## What came next

[parser.md](parser.md) replaced the three lexers and the library's parser, and [plan-reuse.md](plan-reuse.md) caches the statements that have no template.
The latter lists what remains.
