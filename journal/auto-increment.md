# Explicit AUTO_INCREMENT values in another router's block

## Problem

Routers generate values from blocks, to keep the controller off the data path. With `PRIMARY KEY (seller, id)`, router A generated 1,
router B stored `(1, 2)`, and A then generated 2 for another seller: one id in two rows and no error. The earlier defence, a retry after a
duplicate key, works only if the column is the whole key and the row still exists. Writing the test showed two more holes: an
`UPDATE` of such a column outside the primary key ran at the store, so not even its own router saw the value, and
`ALTER TABLE ... AUTO_INCREMENT` left the other routers' blocks in use.

## Options

None of the rejected ones was built.

| Option | Judgement |
|---|---|
| Tell the other routers, or give blocks a lease | A paused or cut-off router does not hear, and a lease needs clocks |
| One controller call for each insert | Puts the controller on the data path |
| Refuse explicit values unless the column is the whole key | Breaks dumps |
| Look the generated value up before using it | A read of every partition for each insert, and a deleted value still returns |
| Flag generated rows, and give each partition a floor | Spares unrelated transactions, but adds replicated state and changes every write request |
| **Revoke blocks with a new table version** | Stores check versions already. The version carries a floor, below which routers discard their blocks |

A revocation is a schema change, so it must be rare. Three rules avoid it:

- The controller keeps one range that bounds all live blocks. Explicit values raise the next value without reserving a block, so a
  table that only gets explicit values, through any number of routers and in any order, has no blocks to revoke. Before, an explicit
  value reserved a block, which would have made two loading routers revoke each other's.
- A router knows which part of that range is its own.
- A value that its row has already is not new. Without this, an ORM that saves by upsert would revoke after most inserts.

The floor counts as a bound only once the job has pushed it to all partitions. A router that merely sees it in the catalog could
store a value while some partition still accepts the old version.

## Cost of a load

Explicit values into a new table with `PRIMARY KEY (seller, id)` and no `AUTO_INCREMENT` option, on 3 stores. Seconds, three alternating runs.
The release was compared with a later commit, which has other changes too. No load revoked a block.

| Load | Before | After |
|---|---|---|
| 200,000 ascending values, 2,000 in a statement | 1.95, 1.77, 1.82 | 1.32, 1.60, 1.59 |
| The same in random order | 1.79, 1.70, 1.77 | 1.46, 1.57, 1.28 |
| 1,000 ascending values, one in a statement | 1.50, 1.32, 1.28 | 1.79, 1.53, 1.55 |

The last row is slower because the first 64 values each call the controller, so that a small table has no gap.

## Not provided

MySQL generates values above every explicit one. Here that would revoke the blocks for each new highest explicit value while any other
router generates. Values are unordered across routers anyway, so only equality is excluded.

## The values of duplicates

The counter rose before the write, so one refused row with the column's maximum ended all inserts with 1467.

| Option | Judgement |
|---|---|
| An `ALTER TABLE` that lowers the counter | Every router's cached horizon relies on a counter that only rises, and inserts fail until an operator acts |
| Predict duplicates with a read outside the transaction | A wrong prediction stores a value that was not observed |
| Observe every value between the transaction's write and its commit | Each insert of an explicit value loses the single request of the blind write |
| **Do that only if the table has a unique key without the column, and the value would skip more values than the statement has rows** | Loads of ascending values keep the blind write, and leave no larger gap than refused generated values |

An explicit value that precedes a generated one in its statement is still observed first, because the generated one must be above it. So is a value that an `UPDATE` assigns.
