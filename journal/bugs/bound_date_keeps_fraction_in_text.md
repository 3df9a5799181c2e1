# A bound date kept its fraction in a text column

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** `SET label = ?` with a JavaScript `Date` stored `2020-01-02 03:04:05.678000`, which a `CHAR(19)` refused. MySQL stores `2020-01-02 03:04:05`.
- **Cause:** The parameter was converted as a `DATETIME(6)` value. MySQL assigns a binary `DATETIME` or `TIME` parameter to a string column with no fractional digits.
- **Fix:** Routers truncate such a parameter, in templates and in the engine. Stores receive the text, so log entries apply as before.
- **Remaining:** MySQL also truncates `(SELECT ?)`. Inside an expression, it gives a whole second six zeros, as in `CONCAT(?)`.
- **Cost:** As in MySQL, `label = ?` with the same `Date` no longer finds the row, and two dates of one second are one key. `CAST(? AS CHAR)` keeps the fraction.
- **Test:** `TestBoundDateHasNoFractionInTextColumn` in `test/clients`.
