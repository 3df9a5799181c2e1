# `restore --value 5` restored the row 53 of a `BIT` column

- **Found by:** A model that did not write the code, which tried `--value` with each type of partition column.
- **Symptom:** The wrong rows, with exit status 0.
- **Cause:** The text was converted as an `INSERT` converts a string, by its bytes.
- **Fix:** For `BIT`, the text must be a decimal number.
- **Test:** `TestValueOfABitColumnIsANumber` in `internal/tool/backup`.
