# A primary key that is added after the rows

phpMyAdmin's dumps create each table without keys, insert the rows, and then add the primary key and `AUTO_INCREMENT`. Both steps got 1235.

| Option | Cost |
|---|---|
| Copy the rows to a table with the new key, and swap | Must block writes for the whole copy, but a table lock lasts 1 s. It also needs an atomic swap, and repeats every row in the change feed. Not built |
| Keep the hidden row id, and add a unique index named `PRIMARY` | Chosen. The index build is online, and survives failovers already |

The price is that the table stays partitioned by its row id: a lookup by key reads a global index first, and an insert writes two
partitions. `SHOW CREATE TABLE` shows an ordinary primary key, so loading a dump gives the fast layout.

## AUTO_INCREMENT

The counter must start above every value. The router reads the maximum, but a write under the previous definition can add a larger one before the
change is installed, and a later `REPLACE` with that generated value would remove its row. The first plan, a table lock, failed on the limit of 1 s.
Instead the controller's row check runs under the transitional definition that rejects new values, and searches for a value at or above
the proposed counter. If it finds one, nothing is applied and the client gets 1213.
