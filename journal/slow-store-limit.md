# A limit on slow stores

## Problem

A preload made [30 of 51 stores](fleet-runs.md) slow, most with 0.4 to 2% of late probes. The others led up to 680 partitions instead of 200.
Each handover adds load to the rest, and a store that leads nothing answers at once, which lowers the median that they must meet.

## Changes

`TestLoadDependentDelaysMakeAtMostAThirdSlow` joins the controller's judgment to 51 detectors for five minutes. A store's probes are late only while it leads,
in up to 2% of cases at even load. One seed:

| Rule, by itself | Most slow at once | Handovers |
|---|---|---|
| None | 37 | 185 |
| The baseline comes from the stores that are not slow | 37 | 183 |
| At most a third are slow | 17 | 113 |
| The threshold for late probes rises with the slow stores, by 1.6% at a third | 16 | 82 |
| All three (chosen) | 14 | 76 |

We expected most from the baseline, but in this model the median leader stays far below the worst. It is kept for a queue that grows on all leaders alike.
The limit alone only rotated its places. Lost packets keep their threshold, so that a zone with 1% loss still hands over.

## Who gets a place

- The worst first. A slow store counts with three times its highest share, because its current one fell with its load. So equal stores never replace each other.
- After 10 s without a symptom it counts with at most 3%. Otherwise hold times of up to 10 minutes would keep out a severe case.
- The controller ends the hold time of a store that loses its place.
- A store's own symptoms of the last 10 s come first, and can exceed the limit. They need no controller, and an unreachable store must hand over in any case.

## The return of leaderships

On 300 stores whose hosts withheld up to half of their CPUs, 50 to 95 were slow at a time, mostly with round trips five times their peers'. 122 of them relapsed, and the planner made 45,000 transfers,
each of which is a route for 1,200 routers. It evened out the counts around every slow store, and returned all its leaderships within seconds of its recovery.

A slow store's share of leaderships now goes to its peers, and returns over 30 s. In `TestRelapsingStoresCauseFewTransfers`, 8 of 48 stores with 100 leaderships each are slow four times, 3 s apart:

| | Handovers by the stores | The planner's operators |
|---|---|---|
| Before: idle; loaded | 3,031; 3,348 | 3,917; 4,499 |
| After | 1,151; 1,106 | 614; 350 |

The counts are even 26 s after the last recovery.

Three idle stores also found that routers could not reach them. A follower reports a redirect one period after the leader has counted the request that followed it, so the rule now compares with both periods.

## Open

A store whose symptom leaves with its load still returns after each hold time, about five times in the first five minutes.
