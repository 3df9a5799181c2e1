# The dump of a key beside a unique prefix of its column did not load

- **Found by:** A model that did not write the code, reloading dumps of altered tables.
- **Cause:** A key that `ALTER TABLE` adds is an index beside the hidden row id, so another index can have a prefix of its column. The dump declares it as the rows' key, which allows none (1235).
- **Fix:** Such a unique key is not promoted. In a dump, such a primary key is created as an added one. Elsewhere it still gets 1235, because the table would silently lose its partitioning.
- **Test:** `TestDumpOfKeyBesideUniquePrefixLoads` in `test/changefeed`.
