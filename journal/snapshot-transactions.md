# Snapshot transactions

## Problem

`WITH CONSISTENT SNAPSHOT` and `READ ONLY` validated the newest rows. Beside 300 requests/s, none of 30 two-query reports committed and every dump
failed. One dump succeeded wrongly: it lacked rows that moved to a table created after it had listed the tables.

## The timestamp of a few sellers

| Option | Verdict |
|---|---|
| A new hold that is part of the safety argument, and also holds the primaries of prepared writes | Two rounds always, but a second hold mechanism, with terms and expiry to get right. Not built |
| The existing rounds of pins, whose second round carries the router's clock | Chosen. Equal change indexes in two rounds prove the instant, and the second round puts all later writes above the timestamp. No result depends on the hold. It waits for prepared writes, so a barrier takes over when they persist |
| Always a barrier | Pauses every store for one seller's report |

The first version took a seller only in the table group of the first query. Tables that name no group have their own, so 5 of 5 reports of orders and then items
failed. The snapshot now has that seller in every table whose first partition column has the same name.

The limits of 512 and 32 partitions between rounds and the barrier are estimates, not measurements.

## The catalog at the timestamp

Stores keep no old schemas. A read first goes with the ordinary version check. Only if a store refuses it does the router send its own definition, and only with
a proof that no partition had a newer one at the timestamp: the versions that the rounds reported, or a catalog read after the barrier. Without the proof, a router
with a stale catalog could read an index that writes no longer maintained. Asking the controller before each `READ ONLY` transaction would have put it on the data path.

Those two proofs were not enough. Beside a `TRUNCATE` every 100 ms, 23 of 299 snapshots failed at their first read: a fence reaches the partitions before the catalog changes,
and the catalog read after a barrier could be later than the next change. So the catalog that confirms a transaction's start is a proof too. A snapshot that
starts while a key is widened or a global index is replaced also waited in vain for the final definition; it now reads with the one that it has.

A dump also needs the list of tables. A catalog version that is current before and after the instant is that list. Without the controller it is unknown, so
listing tables fails.

The controller learns of readers from the stores' history leases, which already survive restarts. Leases of its own would have been a second mechanism.
Purges do not wait, because they record history.

`AS OF TIMESTAMP` has no old catalog, so it refuses a time before the table's current version.

## Writes

After a write, queries return to validating the newest rows. MySQL shows the snapshot with the transaction's own writes, which is a state that never
existed, and here the commit would fail whenever the two differ.

## Measured

One run each, on three local stores. At the peak of a sale of 5,000 requests/s, `mariadb-dump` and `mysqldump` with `--single-transaction` each wrote 51 MB in about 1 s.
The worst window had a write p99 of 12 ms, and no request failed. All 15 two-query reports and 5 dumps beside a steady writer had equal sums.

One `WITH CONSISTENT SNAPSHOT` transaction stayed open for 61 minutes on four local stores (commit fcb15350), beside 351,610 updates of its 40,000 rows, none of which failed.
Meanwhile all controllers and stores were restarted in turn three times, and other sessions dropped one of its tables, added a column and an index, granted a privilege and created temporary tables.
It read all rows every two minutes and after each restart, always with the first result, and then committed.

Once, `AS OF TIMESTAMP` showed a delete from 5 ms after its time, in the first half second of a cluster's first table. A store
ignored its wall clock until a peer had reported one; see commit-timestamps.md.

## Not done

Lists, the read-only commit of small queries, and the validation of retained reads remain. Covering snapshots for lists were not measured.
