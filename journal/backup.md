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

## One pause for each store

The barrier above put two Raft writes for each partition inside the hold. With 12,048 partitions, write p99 was above 2 s for 15 s.

| Option | Result |
|---|---|
| The same entries, batched for each store | Not built. It still wakes 60,000 idle groups inside the hold |
| Stop apply on every store, and confirm the leaders afterwards | Not built. Any election or split in that time fails the proof, and followers pin other states than their leaders, so the loss of one store would end the backup |
| **Pause new proposals on every store, let the replicas apply their logs, and pin one snapshot for each store** | Chosen. Four requests for each store, and no log entry |

The proof needs no leader: if a quorum of a partition's voters have pinned their whole logs, the newest pin has every committed entry. A store that the
command cannot reach is not paused, so its partitions count only if the logs of that quorum did not grow until all stores had pinned.

The first version paused for 280 ms. The guess was that followers were waiting for a heartbeat. The cause was a write that passed the pause twice, and was
counted as unanswered until the step's timeout.

60,000 partitions on 12 stores at 8,000 requests/s, three runs: pauses of 144, 140 and 132 ms, longest requests of 152, 145 and 137 ms, no failure. Write p99
in the worst 10 s was 59, 51 and 44 ms. A store here has 15,000 replicas, and pinning and verifying them is most of the pause.

`TestBackupsUnderRandomFaults` checks each backup's balances against its ledger: 599 backups in 24 seeds. Without the pause 2 of 12 seeds fail, and with the oldest
pin chosen in place of the newest, 3.

Seed 100 then crashed a store. The one snapshot covered the whole key space, and so also a span that a move was excising at that moment, which Pebble
answers with a panic. It now covers only the running replicas, and seeds 100 to 299 pass.
