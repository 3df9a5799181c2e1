# Lists beside slow pieces and changing leaders

## Problem

On 48 stores, only lists of the hot seller missed 2 s: once while its 32 new pieces moved, and once while stores that their hosts starved handed over their leaderships. Point requests took at most 1.1 s in most shards.

A round lasts as long as its slowest piece, and a list waited for the running cycle and then for two rounds of its own. A relay that took over 600 ms was dropped, and the router began again.
A new leader lacks its predecessor's log of changes, so each transfer restarted all lists. At the timeout they took snapshots, and those of many routers waited for each other's holds.

## Changes

`slow_list_test.go` has 32 pieces, 24 routers and 200 lists a second. For 3 s one store answers late, and leaders change at random. Three seeds each:

| Longest list, s; failed lists of about 700 | 200 to 400 ms late | 50 to 100 ms, 16 transfers/s | 200 to 400 ms, 2 transfers/s |
|---|---|---|---|
| Before, without relays | 1.6 to 1.7; 0 | 5.2 to 5.8; 0 to 1 | 6.0 to 6.6; 54 to 114 |
| Lists join after a slow round, and each round also scans after a lost cursor | 1.3; 0 | 5.4 to 5.5; 0 | 5.9 to 6.6; 0 to 8 |
| Before, with relays | 1.9; 68 to 84 | 5.4 to 6.1; 24 to 35 | 5.6 to 6.5; 168 to 247 |
| Both changes; a late relay keeps running; a lost cursor doubles the timeout | 1.3; 0 | 2.6 to 3.3; 0 | 2.9 to 3.5; 12 to 61 |

The first column has no lost cursors, so it shows the earlier start and the relay by themselves. We expected the extra scan to shorten the longest list, but that was spent in the snapshot.

## What remains

[Views](list-views.md) later ended these restarts.

A list still needs two successive rounds without a new leader in any piece, so it can miss 2 s. Followers could keep the log of changes too, with a position for each applied index. That costs
every follower of a listed partition some CPU time, and does not help after a split. A read at the pieces' highest clock needs no stable leader, but could show rows that were never current together.
