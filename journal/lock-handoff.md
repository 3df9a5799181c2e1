# The time for which a transaction holds a contended lock

## Problem

`SELECT ... FOR UPDATE` on one row ran at 0.64 times the rate of MariaDB with two semi-synchronous replicas, and TPC-C at 0.63.
[An earlier profile](row-locks.md#distance-from-the-roofline) was flat, and blamed CPU time. But the servers left a quarter to a half of their CPUs idle,
and a sync of the log takes 0.1 ms. The statement summaries (`events_statements_summary_by_digest`) showed where the clients waited:

- **Half of all client time was in one statement**, the first `FOR UPDATE` of a delivery. The deliveries of a warehouse run one at a time, each for about 57 ms.
  That caps the whole mix, whatever the CPUs. Two statements with an `IN` list of ten orders took 23 ms of it, in 30 round trips.
- **Pacing.** A store whose CPUs are over 35% busy collects requests for up to 6 ms before a log write, and 1 ms before a confirmation. That suits independent
  requests. The holder of a contended lock pays it twice for a commit in two partitions, and everybody in its queue pays with it.

## Changes

| Change | Mechanism |
|---|---|
| Urgent requests | Once a transaction has an exclusive lock that had a queue, its router marks its reads, locks and writes. A leader also marks a write whose locks have waiters. They end the pacing delay, on the followers too. Increments that share a lock stay paced |
| Ranges in one round trip | An unordered scan of several ranges requests 16 at once. A range counts for validation only when its rows are delivered. A write locks the rows of all 16 in one request. A query that may stop early reads its first range alone, and a locking one or one with a `LIMIT` reads one at a time |
| No split of a serialized seller | The planner split the seller at a few hundred writes a second, which put the order and the stock row in different partitions and doubled the log writes under the lock. Leaders now report their urgent writes. A value whose load is theirs stays whole below 3,000 a second, unless a store is busy |
| Reads of up to 32 keys use the row cache | Only a read of one key did. A new order took a seek for each stock row and each item, and its commit another |
