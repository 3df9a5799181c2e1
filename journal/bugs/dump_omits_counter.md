# A dump omitted the `AUTO_INCREMENT` counter

- **Found by:** A model that did not write the code, by reading the manual.
- **Symptom:** Without controllers, `SHOW CREATE TABLE` omitted the counter with a warning that dump tools ignore, so ids could repeat after the load.
- **Cause:** The statement preferred an incomplete answer to an error.
- **Fix:** It gets 1213.
- **Cost:** Without controllers, the statement fails for a table with `AUTO_ID_CACHE`.
- **Test:** `TestShowCreateTableReportsUnavailableCounter` in `internal/sql/sqlengine`.
