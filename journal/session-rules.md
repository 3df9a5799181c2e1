# Corner cases of sessions, transactions and loads

[The manual](../docs/sql.md) gives the rule that an application follows in each of these areas. This file has the exact conditions.

## Skipped statements

An error skips the rest of a query of several statements. After 1213, 1180 or a failed commit, and after any error in a transaction that 1213 rolled back:

- If the skipped statements would leave a transaction open, as in `COMMIT; BEGIN`, the table applies to it. If they would end the transaction that 1213 rolled back, it ends.
  The router closes the connection when a transaction fails to start three times in a row without a `ROLLBACK`.
- If the error prevented a change of `autocommit`, send `SET autocommit` again, with either value. Until then a savepoint or a statement that uses a table gets 1213 and closes the connection.
  So does `SET autocommit = 1` if a transaction is open or was left open by the skipped statements; send `ROLLBACK` first.
- A skipped `EXECUTE` counts as its prepared statement. Repeat a skipped `PREPARE`: after it, `EXECUTE` of an unknown name gets 1213 and closes the connection.
  Repeat a skipped assignment of a variable before you read it. Otherwise every later `PREPARE` or `SET autocommit` whose operand is not a literal gets 1213 and closes the connection.

## Find or create

After error 1062, the duplicate no longer fails the `COMMIT` through an earlier statement that found no row, if the transaction wrote nothing or is `READ COMMITTED`.
The duplicate may change afterwards. An `UPDATE` exempts only the stored row that it collided with, and an error that `IGNORE` hides exempts none.
Django's `get_or_create` and Sequelize's `findOrCreate` rely on that. The earlier result can lack only the duplicate itself, joined with any rows of other tables.
These reads stay checked, so the duplicate gives 1213:

| Reads | Condition |
|---|---|
| All of a statement | It has read a row, and has failed or has matched a row or group, even one that `HAVING`, `OFFSET` or an enclosing query drops. Matches within the tables below do not count. With several table references, a row of a derived table counts as read |
| A table in a subquery | The statement has another table reference |
| A joined table | It is on the optional side of an outer join, or the statement writes another table, or the select list has none of its columns as an item and is not constant, as in `SELECT 1` |
| The tables of a derived table | There are several, and the select list omits one of its columns and is not constant |
| The tables of a `UNION`, `INTERSECT` or `EXCEPT`, also in a recursive common table | Always |
| A table that an `INSERT`, `REPLACE` or `LOAD DATA` reads | It is not the target |

## Validated snapshots

After a write or a locking read, such a transaction does not read a [snapshot](../docs/queries.md#snapshot-transactions).
Instead, each query ends by reading again whatever may have changed of all that was read since the transaction began, at any size. If a row differs, the query fails with 1213.
The state that the queries show can be later than `START TRANSACTION`. A change that is undone again fails no query if the check finds one instant at which all the rows were as they were read.
If the ranges that were read keep being written, as by rows that a filter rejects, the check [pins their state](../docs/queries.md#large-queries), which delays those writes briefly.
For a scan of a secondary index, ranges also count as written while another table of their group keeps getting writes of thousands of rows each.
After `SHOW CREATE TABLE`, a statement on that table also fails with 1213 if another session has changed the names, types or order of its columns, or dropped a constraint.
So does a query of `information_schema.columns`, if the table shown last, or one that the query names, has been renamed or dropped.
So does a statement on a name whose table has been renamed since the transaction began, if another table now has that name.
The check of rows also precedes the assignments of `SELECT ... INTO`, and an error that depends on rows, such as 1242.
The rows that the transaction has written, and the ranges that its writes have scanned, are checked from the first query that could see any of its writes, and at `COMMIT`.
With `hotsplit_check_inserts = OFF`, that query and later ones get 1062 while the transaction has inserted a duplicate key.
The [exception for error 1062](../docs/sql.md#row-locks) applies to the ranges that writes have scanned, but not to queries: if a query lacked the duplicate, the next one gets 1213. Run a "find or create" after a plain `BEGIN`.

## Counting against the limits

- An evaluated value counts 4 bytes plus its text, of which a literal counts 1/64.
- In a scan that a commit validates, stores evaluate at most 256 values for a row. To fit, they look up a long `column IN (literals)`
  by binary search, which counts about 60 values, and the column up to 7 times. The router evaluates the conditions that still do not fit, and lists of
  over 2,000 values or about 60 KB. They count nothing, but the transaction then also depends on the rows that they reject.

## Ambiguous files in LOAD DATA

- The count of records that end with a bare LF omits the last record.
- A variable counts as binary if `SET` reads it for a binary column outside subqueries, unless it also passes it to `UNHEX`, `FROM_BASE64`, `UUID_TO_BIN` or `INET6_ATON`.
- A header is ambiguous if it has another field count than a record, or the quoted heading has a separator or, in a file of one column, several line breaks. MySQL loads such lines.
- With `ESCAPED BY` equal to `ENCLOSED BY`, MySQL loads the quotes of a field at the end of the file, and ignores one more line after an ignored line that ends in a quote.
