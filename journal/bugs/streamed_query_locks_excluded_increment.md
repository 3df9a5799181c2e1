# A streamed READ COMMITTED query locked an increment that it could not read

- **Found by:** A model that did not write the code, reading [the fix that added these locks](read_committed_shows_half_a_transaction.md) and running two transactions that decrement one row.
- **Symptom:** `WHERE seller = 1 AND id < 25000` waited until 1205 for row 29000. So did a query for another value of a global index. No result was wrong.
- **Cause:** Before its first row, the query upgraded every increment under its hash prefixes, or in the whole table for a global index.
- **Fix:** It skips a row whose primary key or global index entry is outside its ranges. No increment can change those.
- **Remaining cost:** A scan of a local index, and a table that a join looks up, still upgrade all increments under their prefixes.
- **Test:** `decrement_readcommitted_snapshot.txt` in `test/rowlocks/testdata/hotsplit`.
