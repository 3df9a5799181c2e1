# A condition on a TIMESTAMP matched both passes through a repeated hour

- **Found by:** A model that did not write the code, comparing deletes in `Europe/Berlin` with MySQL 8.4. An equality on the primary key deleted two rows.
- **Cause:** A constant in a repeated hour was compared as a local time, without its UTC offset. `MIN`, `MAX` and a column's default went through local time too.
- **Fix:** These use instants: that of the offset, or on the first column of a primary key the first. Two columns still compare as local times.
- **Test:** `repeated_hour.txt` in `internal/sql/sqlengine/testdata`.
