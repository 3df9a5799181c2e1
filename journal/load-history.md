# Load history and unknown state

## Problem

The page polled the controller's raw state and kept three minutes of history in the browser. A reload lost the sale.
After a controller failover it showed "No value is hot" and "19 partitions without a leader", because a new leader's
empty memory looked like a measurement. With all stores paused it said "idle". It joined points across a 20 s pause,
showed one router's latency, and listed all partitions from the controller on every poll.

## Options

Only the chosen design was built. The figures for the others are arithmetic.

| Option | Why not |
|---|---|
| History in each router | 1,200 different histories, each lost with its process |
| History in a user table | Unavailable exactly when stores fail, and it adds to the load that it measures |
| History in the leader's memory | Lost at each failover |
| Every second for 24 hours | 86,400 samples of 557 bytes are 48 MB to read at each failover |
| Each store's load in each sample | 300 stores at 4 bytes triple the sample |
| Fixed tiers of 1 s and 1 minute | A step and its split take under 5 s, and vanish in a minute |
| Keeping the newest minutes that have a hot value | A value that is always hot, or many small changes, evict the sale |

## Design

The leader samples once a second into partition 1. Minutes older than 15 are merged, except the 60 with the largest
change of the hottest share or of the number of down nodes. The score is computed from the samples themselves, so a
new leader needs no other state. A sample has a start, an end and `has_load`; merging never crosses a gap. The records
sort after all others and load after the service has started. They are plain rows, which an older controller ignores,
so they need no cluster version.

Routers send histograms, because quantiles cannot be combined. The report doubles as their heartbeat. Each node has a
record, so that a new leader notices a router that died during the election and repeats no event.

## What went wrong

- The first sampler called `getStatus` and then walked the directory again, each under the service's mutex: 151 and
  172 ms for 60,000 partitions at a load average near 80. One pass in pages of 1,000 took 44 ms, so it holds the mutex
  for under 1 ms at a time. The machine's load differed between the runs, so the ratio is not exact.
- A pre-split seller was shown as a hash because stores report a sample key only from 10 load units in a partition,
  which 16 light pieces never reach. The controller now reads one row of the value. The wrong share that was reported
  with it did not reproduce: a seller with 5.1% of the requests showed 4.6% to 5.7%.
- Chromium's `--dump-dom` with virtual time could not press a key, reload or change the cluster during a test. The
  tests now drive it with chromedp, against a fake controller whose clock advances with each request.
- Columns rounded to CSS pixels left seams at a zoom of 1.25. They are rounded to device pixels.

## On real processes

3 controllers, 6 stores and 2 routers on one overloaded machine, 4,000 requests/s with 35% on one seller. A browser
logged each change of the headline and the alerts. One run.

| Fault | The page, by seconds after the fault |
|---|---|
| Pause the leading controller | 1.8 unknown; 3.0 names it; 3.5 the hot seller again |
| Kill the leading controller | 2.3 unknown, and names it; 3.0 collecting; 3.5 the hot seller again |
| Pause the serving router for 20 s | 1.8 unknown; 5.0 names it; afterwards the charts have the cluster's real samples |
| Pause all stores | 2.7 "No store is running", with each name |
| Kill three of six stores | 3.1 "9 of 19 partitions cannot serve", with each name |

A program that sent 1,200 reports a second over 1,200 connections raised an idle controller from 0.03 to 0.12 cores.
