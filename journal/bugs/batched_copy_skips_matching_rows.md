# A batched copy omitted or repeated rows

- **Found by:** A model that did not write the code, by copying a table while other sessions updated an indexed column.
- **Symptom:** With `hotsplit_insert_batch_rows`, 1 to 4 of 12,000 rows that matched throughout were missing or doubled.
- **Cause:** The copy is no snapshot, and scanned an index in which a row's entry moved past its position.
- **Fix:** Such a source uses an index only if its condition fixes every column that is not in the primary key, and no union of indexes. A snapshot for the whole copy was rejected: it would need every partition, and hold history for hours.
- **Failed attempt:** Values from other tables counted as fixed. With `status IN (o.low, o.high)`, 12 and 25 of 40 copies then lacked rows (`TestBatchedCopyReadsRowThatMovesBetweenJoinedValuesOnce`).
- **Cost:** A copy of a [large range](batched_copy_scans_table_per_joined_row.md) of a secondary index now scans the primary key.
- **Test:** `TestBatchedCopyReadsEachMovingRowOnce`.
