# Getting the partition map to 1,200 routers

## Problem

A router started with an empty map and looked up 256 routes at the controller for each miss, with up to 256 lookups in
flight. When all 1,200 routers restarted under load, those lookups timed out, were sent again, and 19% of requests failed for
12 s. The same misses probably explain two smaller findings. A controller failover delayed one request by 1.5 s, and a router that was
cut off from the controllers failed a few requests each second: its map may still have had gaps, and a store keeps only its last 1,024
departed descriptors.

## Options

| Option | Bytes from the controller for 60,000 partitions and 1,200 routers | Outcome |
|---|---|---|
| Full routes on demand, as before | About 8 GB (estimated at 110 bytes a route) | Failed as above |
| Compact pages (25 bytes a route) from the controller | 1.8 GB (computed) | Not built: it fills the link that heartbeats and the controllers' own Raft group use |
| Every store watches the whole map and serves it | 0.45 GB, once | Not built: 300 more watchers and 7 MB on each store, for an event that is rare |
| Compact pages, relayed by any store | 0.45 GB | Only four routers share each copy |
| Compact pages, each relayed by the stores at the end of the previous page | 60 MB for the first pages, and under 40 MB each half second for the rest | Chosen |

The last rule needs no coordination: all routers read the same page, so they choose among the same 24 stores or fewer for the next.
A store caches an answer for 500 ms and holds at most 64.

With the relay alone, the leader still used 2.5 cores during a restart in `test/scale`, encoding the same 30 pages. Caching the
encoded pages for 500 ms brought that to 0.74.

The relay also answers a router that gets no reply from the controller within 150 ms. Forwarding hints that never expire were the
alternative. They cannot help when the stores that hold them are gone, and they grow without bound.

A table that is created after a router's start is loaded at its first use, from the start of the gap rather than from the key, so that
those pages are shared too. A router has at most four lookups for misses and four refreshes in flight.

## The idle router

An idle router had 43 MB resident without any partition: 12 MB of its own, and 31 MB of the executable. The kernel maps the pages
around each fault, and the SQL engine's initialization touches most of the file. Those pages are clean and shared, so they cost the
machine little, but they count. An idle router now unmaps them, and about 6 MB come back. That lowers the resident size, not the page cache.

The first version called a router idle if it allocated under 100 KB/s, which a router with 30 requests/s also does. It now must
have run no statement.

The whole map takes about 120 bytes a route, 7 MB in all, because neighbours share their boundary and their list of stores.

## What 300 real stores showed

The first run with 60,000 real partitions (300 stores on 30 machines, 240 routers) failed no request except the writes in flight at
the restart. It found four other defects.

| Finding | Cause | Change |
|---|---|---|
| The final scan through a router without map updates did not end | It waited 200 ms for each of 2,000 partitions whose cached leader was on the lost machine | A store that did not answer is asked last, for all its partitions |
| Routers without clients stayed at 66 MB during a repair | Each route change copied the 480 KB list, so they never counted as idle | A route with the same span is replaced in place, and idle means no statement |
| `CREATE TABLE` took 52 s, and the controller's service restarted twice | Probably the 29,000 calls in flight on two cores | At most 1,500 partitions are created at a time |
| A second table took 14 s | Its schema went to 32 partitions at a time | 256 at a time |

Forty routers on four cores took 3 to 5 s to start, all of it CPU time. Decoding into two arrays and appending in place cut the
map's share from 91 to 58 ms in a microbenchmark.

## A large new table during a failover

1,200 routers first used a table of 60,000 partitions three seconds before the controller's leader was killed. For the remaining 70 s of the run, most
had no routes, and the new leader answered no `status` and few heartbeats. Each router asked it for a first page of 50 KB, abandoned the call after 1.9 s and asked
again. The relays gave up after 750 ms, so the later pages went to the controller too. That cause comes from the code and the routers' errors.

A router now takes 256 routes from the controller, and every full page through the stores that those name. A page that has been requested is awaited for 7 s.
In `TestRoutersLoadNewGroupFromSlowController`, none of 40 routers had the map after 20 s before these changes, and all do now. They were not measured apart.
On the same machines, retries then ended after 20 s, and 124 requests failed until then. A run of cb24ed3 had also recovered, in about 20 s, so one run does not prove the fix.

## A failover under 1,500 clients

With 1,200 routers, the controller's leader was killed ten seconds before all routers restarted. Running routers noticed nothing, but
the restarted ones could not start for 137 s: no controller led for 67 s, and then three led for under 10 s each. The leader's two cores
were saturated, mostly in the network. A store whose heartbeat fails made its next one a full report of 600 descriptors and repeated it
several times a second, and the controller decoded each before it refused it. That cause comes from the code, not from a profile. The model
in `test/scale` had missed it, on loopback and with more cores.

The controller now refuses before it decodes and handles 16 large requests at a time. A client backs off from a leader that names itself,
and a store sends its full report only after an answer. The four changes were not measured apart.

| 1,200 routers on two-core machines, one run each | Until a lasting leader | Longest request after the restart |
|---|---|---|
| Before (300 stores) | 24 s | Over 20 s, the timeout |
| After (295 stores) | 1.7 s | 15 s, while 40 routers started on two cores |

After a machine was lost in the second run, some requests waited up to 13 s.

## A preload that never ended

On 96 one-core stores, a preload through 384 routers made almost no progress for a minute. The guess was a cost for each connection or
deduplication session. A profile of 24 stores behind 96 routers showed neither: a third of the time was in system calls, since a router
rarely has two requests for one store. That only lowers the capacity. The stall is a congestion collapse: a preload transaction spans up to
128 partitions, prepares 32 at a time, and had 1.9 s for all. Past that point every attempt is aborted after most of its work, and repeated.

Now each later prepare renews the timeout. On one busy machine, with 24 stores on two CPUs, 392 transactions, and a limit of 35 to 40 s:

| Build | Routers | Runs that ended | Commits in the others |
|---|---|---|---|
| One timeout | 4 | 1 of 1, in 10 s | |
| One timeout | 96 | 0 of 3 | 93, 4, 7 |
| Renewed timeout (chosen) | 96 | 2 of 5, in 18 and 27 s | 86, 24, 38 |
| Also wait for the locks' release after a slow commit | 96 | 1 of 2, in 23 s | 134 |
| Also double each prepare's timeout | 96 | 0 of 2 | 308, 45 |

So that only made the collapse start later; [a throttle](bugs/wide_commits_collapse.md) ends it. In the failed runs with a renewed timeout the stores were so starved that they logged 200 to 500 changes of a
peer's liveness. With four CPUs both builds take 4 to 6 s, where the second release took 20 s; that gain is not from this change.
The 96 machines were not measured again.

One cost did grow with the routers: both ends sent TCP keepalives every 15 s on each idle connection. The machine had counted a million after
one short run with 130,000 connections. The transport probes active connections and closes idle ones, so only the server now sends them, after 132 s.

## The whole deployment on one machine

`TestDeployment` took five attempts on 16 CPUs.

| Finding | Cause | Change | Gain alone |
|---|---|---|---|
| `CREATE TABLE` had not ended after 95 s, 6,400 snapshots and 9 restarts of the controller's service | In key order each store had 15 creations in progress, and flushed for each few | Runs of 96 partitions on the same stores | 15,000 partitions on 150 stores: 12.5-14.2 s to 5.8-5.9 s |
| One of those restarts | An `OVERLOADED` leadership check ended the service | Retry | Not measured |
| The planner moved about 160 empty partitions during `CREATE TABLE` | Schema pushes counted as load | They no longer do | None for load; one run of two still moved 127 for the leader count |
| `SHOW TOPOLOGY FOR VALUE` timed out | It listed all 60,000 partitions | It lists the value's | Not measured |
| The final scan took 63 s | 16 nearly empty partitions at a time, on saturated CPUs | Up to 128 | 600 partitions at 50 ms a read: 1.98 s to 0.39 s; none on loopback |
| A split could queue behind other routes (from the code) | A batch holds 250 routes for 1,200 routers, in random order | Splits and merges go first; a move's inner steps are not sent | Not measured |
| Requests failed at 2,000 and 1,000 requests/s, and a split took 6.9 s (p99) to arrive | Saturated CPUs: nearly every request opens a connection and wakes four cold processes | The test has 800 requests/s, uniform sellers, fewer extra splits and one thread for each router | |

The batch interval stays at 0.3 ms for each router. Without other changes a split does not wait for it, and with them it adds at most 370 ms.
Serving before the map is loaded was not tried again: a router starts in 0.3 s, and the SQL engine's package initialization costs more than the map.

Twice the controllers lost each other for 2 to 3 s while the test started routers. Their traffic passes through a proxy in the test's
process, which probably stalls while it forks. After the second time, heartbeats of 130 stores still timed out 10 to 20 s later.
