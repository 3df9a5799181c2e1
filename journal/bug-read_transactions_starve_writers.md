# Transactions that only read starve writers

**Open.**

- **Found by:** A model that did not write the code, running readers in a loop beside one writer, on contended CPUs.
- **Symptom:** Beside four sessions that repeated `BEGIN; SELECT SUM(n) FROM b; COMMIT` over six partitions, 9 of 9 writes of several rows got 1213. Beside eight, so did writes of one key, two of them with 1180. With `READ ONLY`, none of 302 writes failed. 55885d9 does the same.
- **Cause:** From reading: such a commit prepares shared locks in the partitions that it has read, and those of successive readers overlap. A refused write polls and has no position in a queue, so later readers overtake it.
- **Fix:** None was tried. A leader could refuse new shared locks while a writer waits. Or a commit without writes could validate without locks, as a `READ ONLY` one does.
- **Test:** `TestOverlappingReadersBesideAWriter` in `controller`, as a known issue.
