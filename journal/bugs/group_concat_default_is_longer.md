# GROUP_CONCAT returns more text than in MySQL

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4.
- **Cause:** `group_concat_max_len` defaults to 16 MiB, and to 1,024 bytes in MySQL.
- **Experiment:** With equal values of it, from 1,024 bytes to 16 MiB, queries and writes have MySQL's results and errors. Only the default differs.
- **Open, by decision:** 088bac11 documents its default. MySQL's would truncate results that programs now get whole, also those that come from MariaDB, whose default is 1 MiB. An error above 1,024 bytes would fail them.
  A lower default for new clusters only would do the same after a load or an import.
- **Tests:** `TestDefaultLengthOfGroupConcat` in `test/conformance`; `TestGroupConcatHasDefaultLengthOfMySQL` is expected to fail.
