# A dump with --default-character-set=binary altered latin1 columns

- **Found by:** A model that did not write the code, moving dumps between hotsplit and MySQL 8.4.
- **Symptom:** A `latin1` value from MySQL got error 1366. If its bytes were valid UTF-8, it was altered silently instead: C3A9 became E9. In the other direction, E9 became C3A9.
- **Cause:** After `SET NAMES binary`, MySQL sends and stores the bytes of a column's own character set. hotsplit holds `latin1` text as UTF-8, and sent and read that.
- **Fix:** The literals and parameters of such a session are decoded where they meet a `latin1` column, and its results are encoded.
- **Cost:** Such a session runs no templates. A binary dump from an earlier release has UTF-8 for `latin1` columns, so it needs `SET NAMES utf8mb4` here, as it does in MySQL.
- **Test:** `binary_names.sql` in `test/conformance/testdata`.
