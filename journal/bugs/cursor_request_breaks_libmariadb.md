# A cursor request desynchronized MariaDB Connector/C

- **Found by:** A model that did not write the code, calling libmariadb 10.11.19 with `CURSOR_TYPE_READ_ONLY`. The execution got client error 2014, and a following duplicate `INSERT` reported success.
- **Cause:** The router declines a cursor and streams the rows, as the protocol allows. This library leaves them unread, and takes a binary row, which starts with a zero byte, for the OK packet of its next command.
- **Comparison:** MySQL 8.4 and MariaDB open a cursor for a `SELECT` (status `0x0042` after the columns). For `SHOW CREATE TABLE` they decline it with the router's status, `0x0002`, and the library gets 2014 there too.
- **Fix:** If the connection attribute `_client_name` is `libmariadb`, a cursor request for a statement with a result set gets 1235. Writes still run, and other clients still get the streamed rows.
- **Limit:** A proxy that replaces the connection attributes hides the library. Real cursors would cover that, but must hold each result in the router's memory.
- **Test:** `TestCursorRequest` in `internal/sql/mysqlserver`.
