# The fast path missed the fallback of an ordered scan with a large result

**Found by** a model that did not write the code, which read the [fallback](ordered_write_of_small_range_gets_1197.md) and varied the size of the result.

**Symptom.** With rows of 1 KB, a transaction with `ORDER BY id LIMIT 50 FOR UPDATE` got 1197. It succeeded with `LIMIT 10`, or if the engine ran the query.

**Cause.** The fast path checked the limit of scanned keys after the last row. By then it had flushed rows to the client, and could not discard the result.

**Fix.** It also checks before each row. The scan is still discarded only if the client has received nothing.

**Cost.** One check of counters for each row of such a scan, which was not measured.

**Test.** `TestOrderedQueryAboveTransactionLimits` in `test/clients`.
