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

## What remains

- No offset reproduces a row whose rules need two, as for exact local times on both sides of a change to summer time. It is sent with the previous offset.
- A dump has no generated values, so its load computes them in UTC, as with a dump of MySQL.
