# A small transaction got 1197 beside ALTER TABLE

- **Found by:** A model that did not write the code, running `ORDER BY id LIMIT 10` on 30 rows in transactions while columns were added. 55885d9 has it too.
- **Cause:** An ordered scan first counts an upper bound of its keys, and then asks the stores for the exact number. If that read failed, here for an old schema, the bound stayed and passed the limit.
- **Fix:** After a failed count, the next write or `COMMIT` gets 1213, which clients retry. The count is unknown, so the transaction cannot be admitted either.
- **Test:** `TestFailedCountOfScannedKeysIsRetryable` in `kvclient`.
