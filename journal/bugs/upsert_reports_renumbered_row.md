# An upsert reported the id of a row that it had updated

- **Found by:** A model that did not write the code, beside MySQL 8.4. With the row `(1, 1)`, `INSERT INTO u (code) VALUES (1), (17), (18) ON DUPLICATE KEY UPDATE id = VALUES(id)` reported 2 instead of 3.
- **Cause:** A row counted as inserted if its generated id was stored afterwards, which such an update also does.
- **Fix:** The router applies each row of an upsert that assigns the column, so only its own record of the inserts selects the reported id.
- **Test:** `consecutive_ids.sql` in `test/conformance`.
