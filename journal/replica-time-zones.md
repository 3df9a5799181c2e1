# Time zones of a replica

A MySQL replica ignores the stored generated columns of a row image. It evaluates them, and each `CHECK`, in the zone of the transaction's last statement event.
So a rule that reads a `TIMESTAMP` gave other values than on the cluster, or stopped the replica.

| Option | Result |
|---|---|
| Record the writer's zone in each change record | Changes the commit path and the stores' format. A transaction can change its zone, an update keeps the values of an earlier writer, and a replica may lack named zones |
| Evaluate all rules in UTC | The cluster would store other values than MySQL |
| Send such columns as plain ones | Does not help a replica that starts from a dump |
| Search for the zone in each router | Positions would depend on the release's evaluation of expressions |
| **Search for it in the collector** | Chosen. Nothing changes for writes, and the segment records the result |

Any offset at which the rules reproduce the row is right for the replica, whether or not it was the writer's. The collector tries the previous row's offset,
those that have matched before, and then whole hours, quarters and minutes. Each block lists the offsets of its changes in runs, usually one.
`BEGIN` has the first offset of a transaction, and a `SAVEPOINT`, which consumers ignore, has each later one. The same runs mark the changes that consumers do not get.
Segments without runs keep their events and positions.

## What the tests showed

- In a table without a key, the replica also evaluates the old row to find it. An update whose rows need two offsets is a delete and an insert there.
- An `ALTER TABLE` that copies the replica's table evaluates all rows in one zone, although each had its writer's. So the feed first makes those
  stored columns plain, and those constraints `NOT ENFORCED`. The replica keeps equal rows, and loses the rules.
- Rules that two statements add can hold in two zones. So the second statement detaches its own rules too.

## Rows that need two offsets

No offset reproduces exact local times on both sides of a change to summer time. A segment with such a row now starts with the statements that detach its table's rules.

| Option | Result |
|---|---|
| Send the writer's named zone | A replica may lack its tables, and a row can have values of two writers |
| Detach once for each table | A replica from a later dump has the rules again |
| Detach before each such transaction | A statement for each row, in every consumer's schema history |
| **Detach at the start of each such segment** | Chosen. The statements can be repeated, and are then no work for the replica |

## Indexes of virtual columns

A replica rebuilds such an index in one zone, and then looks for each entry in the zone of its row. So before an `ALTER TABLE` that may build one, the feed replaces it by a
plain index of the same name on its other columns, or on any column. That is valid whether or not the replica has done so before, and so are later statements that name the index.

Rejected by reasoning: a plain column on the replica, because MySQL cannot convert a virtual one, and a replica from a dump would need other statements; and always applying these rows in UTC, which
gives a replica's readers in the writers' zone an index of other values.

The cluster's own index keeps the writer's zone, and [its rows have the reader's](bugs/indexed_virtual_column_keeps_writers_zone.md).

## What remains

- A replica whose dump's position is inside such a segment misses its leading statements, and one from a dump has built its indexes of virtual columns in UTC, as with a dump of MySQL.
- A dump has no generated values, so its load computes them in UTC, as with a dump of MySQL.
