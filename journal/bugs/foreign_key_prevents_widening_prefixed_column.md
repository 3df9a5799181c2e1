# A foreign key prevented widening a prefixed column

- **Found by:** A model that did not write the code, comparing [an earlier fix](prefix_index_prevents_widening.md) with MySQL 8.4.
- **Symptom:** `MODIFY url TEXT` got 1553 if `KEY (shop_id, url(5))` served a foreign key on `shop_id`.
- **Cause:** The rebuilt index has prefixes, and such an index serves no foreign key.
- **Fix:** The statement adds an implicit index for the key, as `CREATE TABLE` does.
- **Cost:** The table has one more index than in MySQL.
- **Test:** `prefix_widening.sql` in `test/conformance/testdata`.
