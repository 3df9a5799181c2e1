# Lookups scanned the table while ALTER TABLE replaced an index

- **Found by:** A model that did not write the code, updating by an indexed column during `DROP COLUMN` on 270,000 rows. For about 60 ms the update scanned the table, and could get error 1197.
- **Cause:** The old global index stops being readable before its fence, and the replacement becomes readable only with the final definition.
- **Fix:** The planner still considers the old index. A statement that chooses it waits for the final definition, as for a fenced table. Writes maintain both indexes throughout, so uniqueness holds.
- **Cost:** If the fence takes over 1.5 s, because a partition or the controller is unavailable, such a statement gets 1213.
- **Test:** `TestAlter/ReplacedIndexCausesNoScan` in `sqlengine`.
