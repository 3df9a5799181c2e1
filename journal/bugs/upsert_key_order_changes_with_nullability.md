# A change of nullability changed which duplicate an upsert updates

- **Found by:** A model that did not write the code, comparing upserts with two duplicates with MySQL 8.4 after `MODIFY ... NOT NULL`.
- **Cause:** MySQL stores the keys in search order, and later sorts are stable. hotsplit sorted the declared order anew.
- **Fix:** `CREATE TABLE` and, from cluster version 3, each `ALTER TABLE` store the unique keys in search order, which also lets the stores evaluate the upserts of such a table.
  The validation of an `ALTER TABLE` pairs indexes by id, no longer by position.
- **Not recoverable:** The order that changes of nullability under an earlier release would have left. Such a table searches its `NOT NULL` keys first, in their declared order.
- **MySQL varies:** After `ADD UNIQUE` in place, it searches the new key last until the table is rebuilt or the server restarts. hotsplit has the order after that:
  304 random changes with `ALGORITHM = COPY` gave no difference.
- **Test:** `upsert_keys.sql` in `test/conformance/testdata`.
