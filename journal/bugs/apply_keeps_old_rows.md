# One permitted statement exhausted the memory of all replicas

- **Found by:** A model that did not write the code, by running statements at their limits under a memory limit (`replace_of_large_rows_exhausts_store_memory`, `large_delete_with_feed_exhausts_store_memory`).
- **Symptom:** A `REPLACE` of 50 KB over 4,000 rows of 200 KB took each store to 1,010 MiB with `--memory 512MiB`. A `DELETE` of 500 rows of 1 MB with the feed on took it above 768 MiB with `--memory 256MiB`. Killed there, the stores died again at each replay.
- **Cause:** A request kept every old value until its end, and the history and the feed each copied them into the run's batch. Only the 1 GiB limit on reads bounded that.
- **Fix:** A request holds at most 8 MiB of old values, which count against the memory gate. The history and the feed read the others again from the database, and save them in early batches of 2 MiB. The result of an entry is unchanged, so entries of earlier releases apply within the bound too.

## Why records may precede their rows

| Reader | Sees an early record as |
|---|---|
| A read at an earlier timestamp | The value that is still stored |
| The feed | Nothing, until the entry is applied. After a replay it sees repetitions, which it already removes |

Two cases needed care. A key's later write in the same run keeps its record in the run's batch, because its old value is not stored yet.
And a deletion of an undo generation ends its run; otherwise it would be committed after the early records, and delete them.

## Rejected

- A lower limit on the bytes that a commit reads: it weakens a promise, and does not help an entry that is already in a log.
- Ingesting the records and rows as one table file: it is atomic, but waits for a flush, and needs the records in key order.

## Cost and tests

Past 8 MiB, a partition with history or a feed reads each old row once more for each of them. The `DELETE` above now peaks at 226 MiB.

`TestReplacementOfLargeRowsHoldsBoundedMemory`, `TestStatementsAtTheirLimitsStayWithinMemory`.
