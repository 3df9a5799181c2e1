# An increment of NULL that assigned NOW() could never commit

- **Found by:** A model that did not write the code, reading [the change](now_serializes_checkouts.md) and scripting one transaction. No released version has this bug.
- **Symptom:** `SET n = n + 1, sold_at = NOW(6)` got 1213 at every `COMMIT` if `n` was `NULL`, or a `FLOAT` too large to change.
- **Cause:** The router checked that the statement's assignments change the row. The commit sends `NOW()` as an `ON UPDATE` value, which applies only if another column changes.
- **Fix:** The router checks the assignments that it will send. Such an update takes an exclusive lock.
- **Test:** `TestIncrementWithoutEffectStoresItsNow`.
