# mydumper omits the values of columns with a computed default

- **Symptom:** mydumper 0.10 exited with 0, but its dump lacked each column with `DEFAULT CURRENT_TIMESTAMP`, an expression, or a `TEXT` or `BLOB` default. A load replaced the values by the defaults.
- **Cause:** It omits the columns whose `EXTRA` is `LIKE '%GENERATED%'`. MySQL 8 and eff73624 show `DEFAULT_GENERATED` there.
- **Fix:** Its two queries, recognized by their exact text, see `EXTRA` without that word. They still find generated columns.
- **Rejected:** Removing the word everywhere makes Rails misread `TEXT` defaults. Removing it only for `CURRENT_TIMESTAMP` still loses the other columns. Removing it from `information_schema` changes documented output for every other client.
- **Test:** `TestParallelDumpKeepsColumnsWithDefaults` in `test/clients`.
