# Account limits and SET GLOBAL

An operator could see whose statements were heavy, but could only `KILL` them. `SET GLOBAL` was refused, because it would have changed one router.

## Where the values live

Limits and global variables are part of the accounts' value in the catalog, which already has compare-and-swap, distribution and backup.
Cluster settings would have needed a second path from SQL to the controller, with its own privilege check.

A login must not need the controller, so it cannot ask for the latest values. Instead the changing statement waits: the controller passes
the new version to all routers through their polls for `KILL`, and each answers once it has loaded it. A silent router costs 1 s and a warning.

## MAX_USER_CONNECTIONS

| Option | Result |
|---|---|
| The limit on each router | 1,200 routers allow 1,200 times the limit |
| Counts in periodic reports | A pool that opens all its connections within one period passes on every router |
| A lease for each connection | Exact, but a login needs the controller |
| **A limited login exchanges counts, and falls back to the local count** | Exact while the controller answers |

The controller keeps each router's latest report and the sums in memory, so an exchange costs time only in that router's limited accounts.
A router without limited connections sends nothing. A login that is being refused counts until the router's next report, so a burst can get fewer
connections than the limit, but not more. A new leader knows no counts for up to 1 s. Refusing logins in that second was rejected: the limit protects
capacity, and a refused login of the application is worse than a few extra ones.

## MAX_STATEMENT_TIME

A timer cancels the statement's context, as `KILL QUERY` does. A context deadline would have sent a second kind of error through all write paths,
which already keep an unknown outcome apart from a cancellation. Only error 1317 becomes 3024, MySQL's code; MariaDB's 1969 is unknown to MySQL's drivers.

The timer, and a goroutine that waits for the store's answer, raise the router's CPU time for a point read of such an account from 13.0-13.2 to 19.9-20.2 µs
(three alternating runs, 16 connections). A login with a connection limit took 204-234 µs on loopback, against 133-156 µs.

## MAX_STORE_SHARE

Pacing in the routers cannot hold a share over 1,200 routers, and they do not know what a page costs. So each store keeps a queue for each limited
account, and starts the next page once the measured cost of the earlier ones is within the share. A waiting page holds no iterator.

One store with 4 CPUs, two routers, 8 sessions that repeat `SELECT SUM(n)` over 300,000 rows; the store's bulk CPUs in two runs each, on a busy machine:

| Share | Allowed | Pacing once a statement is bulk | Pacing from the first page |
|---|---|---|---|
| None | 4 | 2.47, 2.74 | 2.71, 2.75 |
| 10% | 0.40 | 0.76, 0.82 | 0.40, 0.40 |
| 2% | 0.08 | 0.22, 0.17 | 0.08, 0.08 |

The first design assumed that a statement's unpaced start is negligible. About half of the work escaped, presumably because a scan asks many partitions
before any answer makes it bulk. So all scans of a limited account are bulk. The store's whole process then used 0.42 to 0.43 and 0.10 CPUs.
Writes are not paced: every replica applies them in log order, so a delay there would hold up other accounts.
