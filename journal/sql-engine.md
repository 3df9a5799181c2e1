# The SQL engine: which parts of go-mysql-server to use

[parser.md](parser.md) removed the rest of the library.

## Problem

Statements that the cached-plan path does not recognize need a general engine. It must give MySQL's answers, and it must compare
values exactly as keys are ordered and as stores filter. Otherwise a result depends on which index was chosen.

The plan was to implement go-mysql-server's table interfaces and to patch four known faults: wrapping integer arithmetic, a lossy
`SUM`, its collations, and file access.

## Options

**1. The library's planner and executor over our tables.** Reading its comparison and binding code showed more than four faults,
so this was not built. To check that reading, 20 queries aimed at the suspected faults were later run on three rows in the
library's own memory engine (the pinned version) and on MariaDB 10.11. The library differed on 17, and the engine described below
on none. The queries were chosen to fail, so this is not a failure rate.

| Query, with `s` = `'a'`, `'A'`, `'a '` in `utf8mb4_general_ci` | MariaDB | Library |
|---|---|---|
| `b + 1` at the largest `BIGINT` | error | -9223372036854775808 |
| `SUM(b)` of 9007199254740993 and 1 | 9007199254740994 | 9.007199254740992e+15 |
| signed 9007199254740993 `=` unsigned 9007199254740992 | false | true |
| `d = 1.005`, where `d` is `DECIMAL(10,2)` 1.01 | false | true |
| Rows with `s = 'a'` | 3 | 2 |
| Rows with `s IN ('A', 'b')` | 3 | 1 |
| Groups of `GROUP BY s` | 1 | 2 |
| Rows of `DISTINCT s`, and of `UNION` | 1 | 3 |
| Rows of a self-join on `s` | 9 | 5 |
| `1--1` | 2 | 1 |
| `'abc' LIKE 'a\%c'` | false | true |

One guess was wrong: row comparisons with NULL looked faulty in the source but gave the right answers in both queries.

**2. The library's binder with our own operators.** Comparison, arithmetic, `IN`, joins, grouping, `DISTINCT`, sorting and writes
would all be replaced, which leaves projection and `LIMIT`. The binder also rounds a literal to the column's type before any hook
sees it (the `1.005` row), and fixes result types such as that of `SUM`. Not built.

**3. The library's parser with our own binder and executor.** Chosen. `sqlengine/scalar` and `sqlengine/query` compute on
`rowcodec.Value`, so hashing, key order, store filters and router conditions share one implementation. The cost is about 7,600
lines, and a shorter list of SQL: no views, routines or general window frames.

The library still supplies the grammar, many scalar functions, the list of system variables, the column lists of
`information_schema`, and users and grants. Each of those needed a guard:

| Part | Fault | Guard |
|---|---|---|
| Tokenizer | The last two rows above; executes comments of any version | `syntax` rewrites the text first |
| Grammar | Drops `PARTITION BY`; reserves names such as `plan` and `copy` | `syntax` parses those clauses, and quotes such a name after a syntax error |
| Functions | 389 of 2,751 generated calls differed from MariaDB, some only in the last digit or where MySQL differs too; `JSON_EXTRACT` panicked under fuzzing | An allow list with converted arguments; own versions of the rest; a recover |
| `information_schema.COLUMNS` | Caches its rows in an object that all sessions share | Rows are built from the catalog |
| `ALTER USER` | Lets a user alter accounts of the same name on other hosts | Checked beforehand |

## Design

- A statement is compiled for each execution, with its parameters as constants. Expressions are closures that read the current
  row of a table through a pointer, so joins and correlated subqueries need no column renumbering.
- Conditions become a disjunction of intervals, and those become key ranges. The conditions are always evaluated as well, so the
  ranges only have to be a superset. A seeded test compares random queries with the same queries on a derived table. It missed a
  wrong range after the columns of a unique index, because its tables have none; a scripted case now covers that.
- A write that names its rows by key and that stores can evaluate is sent without a read, so it cannot conflict. Any other write
  reads its rows in a transaction, which is repeated after a conflict.
- Sorts, joins, groups and pending writes reserve memory from a budget and fail with 3170 above it. Spilling to disk would give
  routers state.

## Measurements

One connection, 3 stores and 1 router on 16 cores of a shared virtual machine; 20,000 orders with 3 items each; three alternating
runs. Both versions returned identical rows.

| Lookup join | One lookup at a time | Batches of 1, 8, 64, 128 outer rows |
|---|---|---|
| Newest 20 orders of a seller with their items | 12.9, 14.3, 14.8 ms | 4.4, 4.9, 5.7 ms |
| 800 orders to their items (prefix scans) | 372, 402, 420 ms | 26, 27, 30 ms |
| 800 items to their orders (key reads) | 251, 256, 347 ms | 20, 20, 21 ms |

Prefix scans inside a transaction still run one at a time, because a transaction is not safe for concurrent use.

A point `SELECT` on that idle router took 379, 394 and 465 µs of router CPU through the engine, against 266, 274 and 332 µs with
a cached plan; both figures include the wake-ups of an idle process. In sysbench's `oltp_read_write`, 35% of the router's CPU built
collation keys for each comparison of a sort. Comparison now returns at the first differing ASCII character; that gain was not
timed.

## Decisions that users see

- **A duplicate key may be reported at `COMMIT`.** Checking at the `INSERT` adds a read to each statement of an order, so
  `hotsplit_check_inserts` is off by default. Its cost was not timed.
- **An autocommit query is not a snapshot.** Validating every query would make a read of a hot seller fail with 1213 for as long
  as the sale lasts. `FOR SHARE` asks for validation, and `READ COMMITTED` declines it inside a transaction.
- **`AUTO_INCREMENT` comes in blocks for each router**, to keep the controller off the data path. The first version let `REPLACE`
  overwrite a row that another router had stored with an explicit value from this router's block. Such a statement now asserts
  that its generated key is absent. That was not enough: see [auto-increment.md](auto-increment.md).
- **`LOAD DATA` is atomic unless `hotsplit_load_batch_rows` is set**, so that a bad line leaves nothing half loaded. MySQL turns
  bad values of a local file into warnings; here they are errors that name the line.
