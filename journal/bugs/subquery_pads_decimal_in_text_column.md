# A subquery or NULLIF pads a decimal that a text column stores

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4.
- **Symptom:** `SET label = (SELECT price * 0)` stores `0.00`, and `NULLIF(COALESCE(2.5, price), 1)` stores `2.50`. MySQL stores `0` and `2.5`.
- **Cause:** Below a scale of 30, both pad their value to the scale of its type. MySQL pads only for display.
- **Open:** Removing the padding there [changed displayed results](bound_string_stores_thirty_zeros.md), and was undone.
- **Test:** `TestDecimalOfSubqueryInTextColumn` in `test/conformance`, as a known issue.
