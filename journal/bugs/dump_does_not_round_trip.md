# Some dumps failed, or did not load into MariaDB

- **Found by:** A model that did not write the code, running `mariadb-dump` as the manual says.
- **Cause:** `SHOW CREATE TABLE` printed `PARTITION BY KEY` beside a unique index that lacks a partition column, which other servers refuse. `--skip-opt` sets three SQL modes that were refused.
- **Fix:** For such a table the clause is in the comment that only hotsplit reads. The modes are accepted, and the definition stays complete.
- **Test:** `columnchanges.txt` and `schema.txt` in `sqlengine`.
