# An import succeeded with other values than its source

- **Found by:** A model that did not write the code, with a script against real servers. No release had the bug.

| Input | Cause | Fix | Test |
|---|---|---|---|
| A stored column with `WEEK(x)`, `/` or month names, added under another `default_week_format`, `div_precision_increment` or `lc_time_names` | Only the time zone was checked | The import stops at it. The binlog lacks the first two variables, so it stops with their defaults too | `TestBinlogEvents/mysql/session` |
| A dump with the tables `events` and `events.20240101` | The suffix passed for a chunk number | A file belongs to the longest name with a schema file, and each `INSERT` must name that table | `TestImport/dump_mariadb` |
| `ON UPDATE CASCADE` from a `CHAR` to a `VARCHAR` | InnoDB pads the child's value | The import stops at an update with a short value, even if no child has it | `TestBinlogEvents/*/padding` |
