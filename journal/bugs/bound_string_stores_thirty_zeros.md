# A bound string stored 30 fractional digits in a text column

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** `SET label = ABS(COALESCE(?, price))` with `'4'` stored 4 with 30 zeros. Likewise `price * 0` stored `0.00`, where MySQL stores `0`.
- **Cause:** MySQL pads a decimal to the scale of its type for display, and stores the unpadded value. hotsplit padded it before `ABS`, `-`, `NULLIF`, subqueries and aggregates.
- **Fix:** A text column gets the unpadded value. With a scale of 30, it passes through those operations as the hidden digits of a quotient do. A zero product, difference or remainder has no fraction.
- **Failed attempt:** Unpadding inside `NULLIF` and subqueries at every scale. `(SELECT IF(id, ?, price))` was then displayed with zeros that MySQL omits.
- **Remaining:** Below a scale of 30, `NULLIF` and subqueries [still pad](subquery_pads_decimal_in_text_column.md). In an `UPDATE`, MySQL stores the 30 zeros from a derived table, and hotsplit does not.
- **Cost:** Routers, not stores, aggregate a conditional with a scale of 30.
- **Tests:** `TestBoundStringInNestedExpression` and `decimals_as_text.sql` in `test/conformance`.
