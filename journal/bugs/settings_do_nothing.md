# SET accepted values that did nothing

- **Found by:** A model that did not write the code, reading the list of system variables.
- **Symptom:** After `SET wait_timeout = 5`, an idle transaction kept its locks for ever. `max_join_size` and `sql_require_primary_key` guarded nothing.
- **Cause:** Every variable of MySQL could be set, and only eleven were limited to their defaults.
- **Fix:** `wait_timeout` closes an idle connection, up to 0.5 s late. Refusing it was no option, because Rails sets it at every login. Thirteen more variables
  accept only their defaults.
- **Test:** `TestWaitTimeoutEndsAnIdleTransaction`; `ineffective_settings.txt` in `internal/sql/sqlengine/testdata`.

| Still accepted without effect | Why |
|---|---|
| `lock_wait_timeout` | It bounds waits for metadata locks, and there are none: a schema change fails an open transaction instead of waiting for it |
| `interactive_timeout` | MySQL reads it only at login, from the global value |
| `net_read_timeout`, `net_write_timeout`, `session_track_*`, `sql_notes`, `sql_quote_show_create`, `lc_messages`, `character_set_server`, `collation_server`, `character_set_database`, `default_storage_engine` | Drivers, dump tools or common start-up snippets set them, and would fail to connect |
| Buffer sizes, and settings of the optimizer and the logs | They change no result |
