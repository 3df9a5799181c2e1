# A consistent backup without MVCC

## Problem

Stores keep one version of a row, and no clock is trusted. A backup must still be the state of all partitions at one instant, while
two-phase commits are in progress.

## Options

| Option | Result |
|---|---|
| One serializable read-only transaction | Not built. It would never validate under load |
| Hold new commits, wait for prepared transactions to drain, then pin | Not built. The pause would include the drain, which is 1 s if a router has died |
| Hold every write, pin at once, and decide the prepared transactions from the pinned commit records | Chosen. The pause is one round to hold and one to release |

The hold must stop resolves too. Otherwise a partition could be pinned with a prepared write, be resolved, and the commit record be deleted
before the primary is pinned.

A hold expires by the leader's clock, but safety does not depend on that: the first write to pass marks the barrier broken for good, the
release reports it, and the backup starts over. A merge with a partition that is not held breaks it as well.

A rehearsal that holds nothing comes first, so that route lookups, connections and waking idle groups are outside the pause.

## Evidence

The test takes four backups under transfers between two table groups while partitions split, restores each into a cluster of another size, and
compares every balance with the transfer log. With the prepared writes of committed transactions left out on purpose, it fails.
