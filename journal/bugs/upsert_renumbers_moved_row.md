# An upsert gave its ids to the wrong rows after it changed a primary key

- **Found by:** A model that did not write the code, comparing upserts with MySQL 8.4. A later row changed the key of an inserted one, which then got the last id.
- **Cause:** A row counted as inserted only if it was still under its key at the end.
- **Fix:** The router records each insert when it applies it.
- **Test:** `consecutive_ids.sql` in `test/conformance/testdata`.
