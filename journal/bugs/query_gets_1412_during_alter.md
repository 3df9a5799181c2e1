# A query beside an ALTER TABLE got error 1412

- **Found by:** A model that did not write the code, querying in transactions while columns were added and dropped. About 2% of the queries failed with an error that no retry loop knows.
- **Cause:** The engine gave up once it had produced a row, although the row was still in the output buffer.
- **Fix:** It discards unsent rows and plans again, as the fast path does. If some were sent, the error is 1213.
- **Test:** `TestAlter/QueryIsPlannedAgain` in `sqlengine`.
