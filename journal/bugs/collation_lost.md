# A store filter or a user variable lost its collation

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. `DELETE ... WHERE COALESCE(coupon, (SELECT ...)) = 'sale'` also deleted `SALE`.
- **Cause:** A constant has no collation at the stores, so a string operation took that of its column. A user variable held only a value.
- **Fix:** An operation whose collation is not that of its columns stays at the router. A variable keeps its collation with the rank of a column, and a cached plan depends on it. Where MySQL would report a conflict between a column and a variable in the session's collation, the column wins: hotsplit's default collation differs from that of most drivers, so programs that run on MySQL would fail.
- **Cost:** Such filters are evaluated at the router.
- **Test:** `store_filter_collation.sql` and `user_variables.sql` in `test/conformance/testdata`, and `TestEngine/SelectIntoVariables`.
