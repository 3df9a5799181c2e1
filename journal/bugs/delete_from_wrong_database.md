# A multi-table DELETE deleted from another database

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4. `DELETE orders FROM archive.orders JOIN orders USING (id)` deleted the archived rows.
- **Cause:** An unqualified name stood for the first table of that name in `FROM`, as a target and as the qualifier of a column.
- **Fix:** A target is an alias or a table of the current database. A qualified column is searched in all tables of the name, and is ambiguous (1052) if two have it. Aliases must be unique within a database, as in MySQL.
- **Cost:** `DELETE t FROM other.t` gets 1109, as in MySQL.
- **Test:** `equal_table_names.sql` in `test/conformance/testdata`.
