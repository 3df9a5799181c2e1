# An unfinished global index with a lost partition blocked its table

- **Found by:** A model that did not write the code, losing two of five stores during `CREATE INDEX`, and forgetting them with `--force`.
- **Symptom:** The build never ended. Updates of the indexed column got 1213, other changes of the table hung, and backups failed, although the table had all its rows.
- **Cause:** The creation of the index's partitions and its backfill retried without end, and no statement cancels a job.
- **Fix:** Both stop once a partition of the index or the table is lost. The statement gets 1105, and the index is removed.
- **Failed attempt:** A check after the backfill's error. The backfill retries within one call, so that has to be cancelled.
- **Test:** `TestIndexWithALostPartitionIsRemoved` in `controller`.
