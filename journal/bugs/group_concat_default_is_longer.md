# GROUP_CONCAT returns more text than in MySQL

- **Found by:** A model that did not write the code, comparing statements with MySQL 8.4.
- **Cause:** `group_concat_max_len` defaults to 16 MiB, and to 1,024 bytes in MySQL.
- **Status:** Open, and not changed: the lower default would truncate results that the released versions return whole.
- **Test:** `TestDefaultLengthOfGroupConcat` in `test/conformance` pins hotsplit's result.
- **Decision:** It is a documented difference, because MySQL's result depends on its plan or loses text. `differences_test.go` in `test/conformance` shows that.
