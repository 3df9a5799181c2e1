# A transaction could not decode its own write

- **Found by:** A model that did not write the code, interleaving transactions with `ALTER TABLE`.
- **Symptom:** After another session had changed a column's type, a read of the transaction's own insert got 1105, "malformed value": 3 of 3 times, also at 55885d9. No row was wrong.
- **Cause:** A buffered write was decoded with the new definition.
- **Fix:** Such a read gets 1213, as the `COMMIT` already did.
- **Test:** `TestValidation/OwnWriteAfterTypeChange` in `sqlengine`.
