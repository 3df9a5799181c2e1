# Two reads that COMMIT does not check

- **Found by:** A model that did not write the code, reading the documented limits.
- **Outcome:** Unchanged. MySQL 8.4.2 gives the same results, and the only other answer is an error for statements that applications rely on.

| Case | MySQL 8.4.2, as run | Why no check is possible |
|---|---|---|
| A `READ COMMITTED` write with a `LIMIT` misses a row that begins to match | While `DELETE ... WHERE m = 1 ORDER BY id LIMIT 10` waited for row 2, another session set `m = 1` in row 1 and then in row 3. It deleted rows 2 and 3 and left row 1 | A commit cannot repeat a search of over 250,000 keys, so the range would stay locked until the client commits. That level promises not to lock gaps. Autocommit is [serializable](limited_write_misses_row.md), and other levels get 1197 |
| A read finds no row, and an `INSERT` of it then gets 1062 | The transaction commits, under `REPEATABLE READ` and `READ COMMITTED` | The client has already seen the row both absent and present, which no serial order explains. A check could only fail every such "find or create". A serializable transaction that writes does fail |
