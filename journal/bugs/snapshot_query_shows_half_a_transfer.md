# A query under WITH CONSISTENT SNAPSHOT showed half of a transfer

- **Found by:** A model that did not write the code, trying the [check of cached rows](consistent_snapshot_returns_cached_row.md) beside increments.
- **Symptom:** After its own decrement of another column, a sum over that row and a second one was 205, not 200: 9 of 9 times, also at 55885d9. `COMMIT` always got 1213.
- **Cause:** The query took the row from the write, while other increments changed it. Its validation skipped every written row, also one beyond the 10,000 locks, and also after a rollback of the write.
- **Failed attempt:** Checking all those rows whole gave 1213 to a third of the checkouts that read only a price.
- **Rejected:** Taking the exclusive lock would serialize those checkouts, and would not cover a row without a lock. It was not built.
- **Fix:** When a query uses such a row, the check that the commit has for it is retained: the columns that were read of an updated row, the whole row, or the absence of an inserted key. Each query ends by validating them. That was incomplete, and [a wider rule](snapshot_query_misses_source_of_derived_write.md) has replaced it.
- **Result:** Beside random transfers, 0 of 260 returned sums were wrong, against 42 of 270 before. None of 800 checkouts got 1213.
- **Cost:** Each later query of the transaction reads those rows again, 512 in a request. After a scan of its 20,000 inserts, a point query took 59 ms instead of 4 ms (one run on a busy machine).
- **Test:** `consistent_snapshot_written_rows.txt` in `test/rowlocks/testdata/hotsplit`.
