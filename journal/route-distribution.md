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

Two findings remain unexplained. After a machine was lost in the second run, some requests waited up to 13 s. On 96 saturated one-core
stores, a preload through 384 routers made almost no progress for a minute, and leadership transfers took 14 s.
