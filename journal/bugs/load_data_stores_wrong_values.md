# LOAD DATA read NULL for a default, and changed binary fields

- **Found by:** A model that did not write the code, loading files into MySQL 8.4 and hotsplit.
- **Cause:** `SET` ran before the defaults were applied. A latin1 file was decoded as a whole, with a table that lacks five bytes. Of two fields for one variable, the first counted.
- **Fix:** A column that nothing has set reads as its default. Fields are split as bytes and decoded with MySQL's latin1 table, except for binary columns. The last field of a variable counts.
- **Test:** `load_data.sql` in `test/conformance/testdata`.
