# Actions through two keys of one parent ran in another order than InnoDB's

- **Found by:** A model that did not write the code, importing a `DELETE` that MySQL accepts.
- **Symptom:** It got 1451, because a cascade from the parent's unique key reached a row that the cascade from its primary key had not yet freed.
- **Cause:** The actions were ordered only by name.
- **Fix:** They are ordered by the parent's index, the primary key first, and then by name.
- **Test:** `foreign_key_order.sql` in `test/conformance/testdata`.
