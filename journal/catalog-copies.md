# Starting routers without a controller leader

## Problem

After a power loss with one of three controllers missing, the other two cannot prove their disks current, and elect nobody.
Routers could not load the catalog, so all SQL was down although every store served. They also accepted connections and
never answered.

## Options

| Option | Result |
|---|---|
| Five controllers | Does nothing for the default of three. |
| Serve the newer of the two controllers' own catalogs | Unsafe. A `REVOKE` on A and C is gone if A's disk is old and C is missing. Their applied state also lags their logs. |
| Stores witness the controllers' log position | Not built. The controllers must be able to write while stores are down. |
| Routers read copies from the stores | Not built. A router knows only the controllers' addresses, and 1,200 routers would each ask 300 stores. |
| A leaderless controller reads the copies for the routers | Chosen. Concurrent requests share one survey, which also collects the routes. |

Every node keeps the catalog in a file. A statement is acknowledged once all controllers have saved it, or a majority of them
and half of the stores. A read needs two controllers and a majority of the stores. The two sets share two nodes, so one old disk
is tolerated; `TestCatalogQuorumsShareTwoNodes` checks all pairs of sets for eight nodes.

The first draft counted half of the current stores. A reader that has only stale copies counts an older, shorter list, and the
sets then need not meet. The writer now needs half of every list since the last copy that reached all controllers.

It also counted a majority of all members, and blocked DDL in a group of four with one learner and one voter down. It counts voters.

The copies can lack the steps of a schema change in progress. So only a router's first read accepts them, and a lookup that finds
no route is never answered from them, since callers conclude from that that a table is dropped.

On processes, rows were served 3.0 and 3.1 s after the start of the nodes, in two runs.
Each DDL statement waits for one more file sync. That was not measured.
