# A dump exchanged two values if a column was moved and moved back

- **Found by:** A model that did not write the code, delaying two queries of `mariadb-dump` with a proxy. The dump exited 0 with `(1,7,100)` for the row `(1,100,7)`.
- **Cause:** The tool reads its select list from `information_schema.columns`, which did not [check the shown definition](dump_rows_differ_from_definition.md). At the `SELECT`, the definition was equal again.
- **Fix:** A query of `information_schema` marks each shown table whose definition is incompatible. Later statements on that table get 1213.
- **Rejected:** Failing that query itself would fail a dump for a table that it has finished.
- **Test:** `TestDumpRefusesRevertedColumnMove` in `internal/sql/sqlengine`.
