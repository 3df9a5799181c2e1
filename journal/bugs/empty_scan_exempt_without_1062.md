# A successful insert exempted an empty scan from validation

- **Found by:** A model that did not write the code, replaying random snapshot transactions in SQLite.
- **Symptom:** A `DELETE` matched no row, another session inserted a match, and the transaction changed that row's unique value and reused it. Under `READ COMMITTED` it committed; 55885d9 gives 1213.
- **Cause:** The stored index entry counted as a duplicate, which exempts earlier empty scans, although the transaction had deleted it.
- **Fix:** A key that the transaction has written exempts nothing.
- **Test:** `TestValidation/InsertOfFreedValue` in `sqlengine`.
