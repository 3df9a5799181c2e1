# Foreign keys, CHECK constraints, generated columns and views

One of six tables of an ordinary shop dump loaded, and GORM, Django and Rails each needed a setting that turned their foreign keys off.
The requirements were no orphan under any interleaving, no further round trip for an order's items, and no queue on a hot parent.

## Where foreign keys are enforced

| Option | Verdict |
|---|---|
| In the stores' apply | Covers only parents in the same partition, and changes how entries are applied. Not built |
| In the SQL engine, as subqueries | The fast path would lose the order's items, and each kind of write would need its own code. Not built |
| A shared lock on the parent, as in InnoDB | It excludes the increments of a product's stock, so two checkouts that each insert an item and then decrement would deadlock. Not built |
| In `txn.Transaction.Mutate`, through the validation of reads | Chosen. Every write passes there, and the stores need nothing new |

A child validates its parent with an empty column set, whose digest depends only on the key. So updates of the parent cause no conflict. The digest is also known
without a read: an autocommit insert sends it with its row, and runs as a transaction only if that fails. The parent's side validates the range of its children.

Points that were found by reading, each with a test:

- Under `READ COMMITTED`, error 1062 exempts empty scans from validation. A transaction could delete a parent, meet another's new child as a duplicate, and commit. The scans for children are now always required.
- A router with an old catalog knows of no children. So a new foreign key raises the parent's version, and the job fences that before it validates rows.
- After `DROP FOREIGN KEY`, such a router found the parent missing before any store had seen the child's version. It now reads the child's key before it reports 1452.
- A change of a primary key moves a row behind the validation's scan. It therefore checks all foreign keys and conditions.

The catalog names the parent instead of storing its id. A dump's child precedes its parent, and `TRUNCATE` and a restore change ids.
The controller rewrites the names on a rename without raising the child's version: waiting for the child's running `ALTER TABLE` would deadlock with that job's reads of the fenced parent.

I assumed that deleting a row which references itself passes `RESTRICT`. InnoDB refuses it, and the comparison with MySQL showed that.

MySQL has no foreign keys between partitioned tables, so their `PARTITION BY` is in an extension comment. The feed has the rows that actions change, so its events turn the replica's checks off.

## CHECK constraints and generated columns

The stores' bytecode covers few functions, and must give the same result in every release. So routers evaluate both, and the controller links package `query` to validate and fill existing rows.
Virtual columns are stored, which keeps reads, indexes, backups and the feed as they are, and costs space and a backfill.

The first version sent every write of a checked column through a read and an exclusive lock. With 32 Python clients on one row, `stock = stock - 1` fell from 3,085 to 310 a second under `CHECK (stock >= 0)`.
The condition, with the assignments substituted, is now part of the update's filter; only an update that matches nothing takes the general path. That ran at 5,335 and 5,663 a second, against 5,095 and 5,393 without a `CHECK`.
Cached inserts evaluate their conditions as filters at the router.

## Views

A view has no partition that could refuse an outdated router. Asking the controller for each query would put it on the data path, and raising the versions of the view's tables would fail the open orders.
A change therefore ends with a revocation that changes no account, which each statement [confirms](view-confirmation.md).

## Measurements

`scripts/measure.sh step-15mib 50000`, three alternate runs on an otherwise idle 32-CPU machine. All nine held. The host was disturbed in the first two rounds.

| Build | CPU µs a request | Read p99, ms |
|---|---|---|
| Before (736dc282) | 317, 320, 317 | 7.6, 7.2, 6.1 |
| With the enforcement (d70d9357), no foreign key | 316, 321, 311 | 6.3, 7.5, 5.0 |
| The same with `--foreign-key` | 323, 321, 314 | 6.3, 6.1, 5.1 |

On three busy CPUs, `mix 10000` took 122, 168 and 173 µs before; 143, 168 and 170 after; and 141, 187 and 188 with the key.

Single runs on four busy CPUs with three stores, 100,000 orders and 200,000 items:

| Work | Result |
|---|---|
| Adding the foreign key; a `CHECK`; a generated column | 0.25 s; 0.21 s; 1.9 s |
| Deleting 5,000 orders and their items by two statements; by `CASCADE` | 0.22 s; 2.2 s |
| Deleting 20,000 orders by `CASCADE` | 11 s |
| Checkouts that insert a child of one product and decrement it, without and with the key | 1,407 and 1,544; 1,401 and 1,335 a second |

A cascade scans 16 parents' ranges in a round trip and locks their rows in another. Two later changes made it faster. The table has 5,000 parents with two children each,
on three stores and four CPUs of a shared machine, in two series of three alternate runs. Cells are seconds / CPU seconds, and each row includes those above it.

| Build | First series | Second series |
|---|---|---|
| Before | 1.97, 1.69, 1.75 / 2.3, 2.7, 2.7 | 2.68, 1.88, 1.90 / 2.4, 2.7, 2.8 |
| `prepareScan` visits no locks until one is an increment or proposed | 1.61, 1.49, 1.55 / 1.9, 2.2, 2.4 | 2.24, 1.93, 1.74 / 2.4, 2.7, 2.8 |
| Children beyond the limit of 10,000 locks are read together, not for each parent | 1.10, 1.01, 1.08 / 1.4, 1.9, 2.0 | 1.13, 1.49, 1.10 / 1.9, 2.4, 2.0 |
| Not kept: 64 ranges in a round trip | 0.75, 0.83, 0.88 / 1.4, 1.6, 2.0 | |
| For comparison, two statements without the foreign key | 0.31, 0.39, 0.49 / 0.8, 1.1, 1.5 | 0.43, 0.48, 0.82 / 1.0, 1.3, 1.6 |

An earlier trial of reading the children together had gained nothing (1.2 to 1.4 s before, 1.1 to 1.3 s after). It helps only beyond the limit, because a lock caches its row.
The kept version, in the second series, reads ahead only what fits the transaction's cache.
Larger groups were left out because a group of more than 10,000 rows locks none, and one changed row repeats the whole group.
What remains is one scan request for each parent, and one range check on each replica. A scan also still visits all buffered writes, which matters from a cascade's second level.

The simulation passed 100 seeds. Without the validation of the children's range, 6 of 8 seeds found an orphan. Without the parent's new version, none of 8 did, because its routers
are rarely outdated; `TestConstraints/outdated_router` fails then. 40 sequences of 400 generated statements agreed with MySQL 8.4.

## Faults found by a second comparison with MySQL

| Fault | Fix | Rejected |
|---|---|---|
| A view is stored as text, so `ADD COLUMN` changed its natural joins, `DISTINCT *` and correlated names | The view records its tables' columns, and hides later ones | Storing resolved SQL, as MySQL does. It would also fix dumps, but needs a printer for every query form |
| A dump of such a view was bound to the later columns when loaded | `SHOW CREATE VIEW` replaces a table by a derived table of its recorded columns, if the query could observe the change | Doing so for every view, which would slow the loaded ones |
| A name that only MySQL reserves stopped a replica at the view | The stored query quotes it | |
| A joined `UPDATE` overwrote a cascade with the child as it had read it | Refused | Writing children first, which fails if they are assigned the new key |
| A rule's literals took the writer's collation | One fixed collation | |
| `mariadb-dump` writes generated values, so its dump got 3105 | Ignored without a strict mode, as in MariaDB | |
| `CURRENT_USER()` in a view was the invoker | The definer | |

Random writes through two routers, beside splits, `ALTER TABLE` and a killed store, left no orphan in 55 s. All these faults came from single scripted statements.
