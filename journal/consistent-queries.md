# Consistent queries without row versions

## Problem

One request to one partition is a snapshot. After a hot split the same query takes several, and could show half a transaction.
Stores keep no old versions, so a query can only be checked, or keep writers out.

## Options

| Option | Result |
|---|---|
| Read twice and compare | Unsound: a balance that changes and changes back passes. Kept only where nothing else is affordable: lists of the newest rows, and dumps |
| Commit every query as a read-only transaction | Sound, but a Raft write in each partition, and it starves when the rows change faster than the query runs |
| Compare each partition's applied index | Sound and needs no write, but fails whenever the partition applies anything |
| Lock first, then read | Does not starve, but every query would block writers, and a join's keys are unknown beforehand |

## Choice

The last three in sequence: indexes, then a commit, then locks on what the failed attempt read. The locks are advisory, so safety
rests on the commit protocol that transactions already use.

A list of the newest rows cannot pass any of these during a sale: at 10,000 inserts/s, about ten rows enter its range while it runs.
It gives up only those rows, and reads the ones that it returns again.

The first version had no limit on partitions. On saturated cores, `COUNT(*)` of a few hundred rows beside a stream of inserts took 0.5 s
on 256 partitions. On 4,096 it failed with 1213 and held up an insert for 4.6 s. Queries over more than 512 partitions now count as large.

## Measurements

One seller on 32 partitions takes 10,000 single-row inserts/s (`hotsplit bench flash-sale --workload insert`), with 3 stores, 2 routers
and the generators on 16 cores. sysbench sends the queries. Mean / p99 in ms.

| Query | Unchecked | Validated |
|---|---|---|
| Newest 20, 200 per second for 10 s | 2.8 / 5.8 | 4.2 / 8.3 |
| The same while other work loaded the machine | 3.9 / 9.1 | 5.5 / 12.5 |
| Newest 20 joined with their items, 20 per second for 4 s | 8.8 / 14.7 | 17.2 / 25.7 |

No query failed, and the inserts' p99 was 9.1 ms either way in the first pair of runs.
