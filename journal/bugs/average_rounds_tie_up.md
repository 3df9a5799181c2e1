# An average that was read as an integer rounded a tie away from zero

- **Found by:** A model that did not write the code, comparing Django's `Avg` of a `DurationField` here and on MySQL 8.4.
- **Symptom:** `CAST(AVG(q) AS SIGNED)` of 2 and 3 gave 3. MySQL gives 2.
- **Cause:** MySQL reads an integer from `AVG` through a double, which rounds a tie to even.
- **Fix:** So does hotsplit. In both, an average from a window, a subquery or a derived table is a decimal, and so is the operand of `CAST(... AS UNSIGNED)`.
- **Remaining:** MySQL contradicts itself: `SELECT g, CAST(AVG(q) AS SIGNED) FROM t GROUP BY g ORDER BY SUM(q)` gives 2, but 3 once `g` has an index. hotsplit always gives 2.
- **Cost:** As in MySQL, such an integer has 53 significant bits.
- **Test:** `average_as_integer.sql` in `test/conformance/testdata`.
