# ORDER BY with LIMIT got 1197 although an index had three keys to read

**Found by** a model that did not write the code, with a checker of random statements beside 260,000 static rows of one seller.

**Symptom.** In a transaction, `... WHERE seller = 1 AND status IN (2, 3) ORDER BY id LIMIT 2 FOR UPDATE` got 1197, as did an `UPDATE` and a `DELETE`
of that form. They succeeded without `ORDER BY` and `LIMIT`.

**Cause.** There are no statistics. The planner assumes that matches are spread evenly, so it prefers the index that gives the order.
If they are rare or last, that scan filters the whole seller.

**Fix.** An ordered scan of a transaction fetches up to its limit before it delivers a row. If by then it has exceeded the transaction's limit, the stores
count the ranges of the other indexes. The statement discards the scan and reads the first index that fits (`scanWithFallback`).
No row of the discarded scan has been evaluated or emitted, so the choice cannot change a result. Its row locks stay.
A scan that loses its order to a filter at the router delivers rows at once, so its keys are counted before it starts.
The fast path discards such a scan if the client has seen no row, and passes the statement to the engine.
A write with a `LIMIT` in autocommit or under `READ COMMITTED` succeeds without this, and keeps its plan.

**Failed attempt.** The first fix changed only the engine. Its test passed, but a router ran the `SELECT` in the fast path and still gave 1197.

**Options rejected, without measurement.**

- Preferring the narrower range moves the refusal to the opposite distribution, where most rows match.
- Counting the narrower range first adds a round trip to every such statement, and locks all its matches where the ordered scan locks only the limit.

**Cost.** Within the limit, only a scan that has lost its order pays, with that count, and only if another index looks narrower.
Beyond it, the statement still pays for the whole ordered scan, twice after the fast path, plus one count for each index that it tries.

**Open** as `ordered_scan_without_fallback`. A scan that has delivered rows cannot be discarded, and holding them back would scan and lock more
for a caller that stops before the limit. A `READ ONLY` transaction also records the scan in its read set, and may have taken its instant or snapshot from it.
One `WITH CONSISTENT SNAPSHOT` records it in a read set too.

**Test.** `TestValidation/OrderedScanFallback` in `internal/sql/sqlengine`, and `TestOrderedQueryAboveTransactionLimits` in `test/clients`.
