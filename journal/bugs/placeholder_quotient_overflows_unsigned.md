# A quotient of placeholders overflowed beside an unsigned column

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4 and 55885d9.
- **Symptom:** `u - ? / ?` with an unsigned 10 and the integers 40 and 2 gave 1690. MySQL and 55885d9 give -10.
- **Cause:** [An unreleased fix](placeholder_quotient_rounds_bigint.md) made the quotient an integer, so the difference was unsigned.
- **Fix:** Beside an unsigned number, a quotient with a signed integer operand keeps the bound types.
- **Test:** `TestQuotientOfSignedParametersBesideUnsignedColumn` in `test/conformance`.
