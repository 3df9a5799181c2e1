# A locking scan could be overtaken without limit

**Found by** a model that did not write the code, by timing workers that each lock the first pending job, against MySQL 8.4.

**Symptom.** Of 24 clients that repeated `UPDATE ... WHERE state = 0 ORDER BY id LIMIT 1`, one waited 52 s, while the median was 0.05 s. With a lock wait timeout of 5 s some got 1205.

**Cause.** A scan locks only the rows that it selects. If its row no longer matched after the wait, it scanned again and joined the next row's queue at the end,
behind statements that had arrived later and had never met the first row. InnoDB makes those queue for the first row too.

**Fix.** A repeated scan tells the store how long it has waited, and takes the position that it would have had. That is a duration, so no two clocks are compared. An old store ignores it.
Releasing the rows that left the scan would not help alone: each new statement would still reach the next row before most waiters.

**Result.** In 25 s of that load on a busy machine, one run each, the longest statement fell from 22.6 s to 0.72 s, with 3,928 and 3,878 statements.

**What remains.** A free row goes to whoever asks first, so the order is not exact: of 16 workers, one was overtaken at most 17 times.

**Tests.** `test/rowlocks/testdata/hotsplit/scan_order.txt`, and the end of `internal/kv/rowlock/testdata/queue.txt`.
