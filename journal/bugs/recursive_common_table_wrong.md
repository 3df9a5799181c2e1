# A recursive common table returned garbage, or read a stored table

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. `ROUND` of 1.40 was 100, and a second recursive part read the stored table of the same name.
- **Cause:** The recursive part was only widened to the seed's type, and everything left of the last `UNION` was compiled as the seed.
- **Fix:** The whole definition sees the table's name, and each operand that reads it is a step. Values of steps are converted as in an assignment. Forms that MySQL refuses, such as an aggregate or a subquery of the table, get its errors.
- **Test:** `recursion.sql` in `test/conformance/testdata`.
