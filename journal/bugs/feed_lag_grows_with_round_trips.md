# The feed's lag grows by about ten round trips

**Found by** a model that did not write the code, by asking why the limit of `TestFeedKeepsUpOnASlowNetwork` had been raised twice after failures, from 1.2 to 1.5 and 1.8 s.

**Symptom.** The goal is a lag under 1 s plus a few round trips. With three, that test allows 1.3 s, and 20 of 24 seeds exceed it. So the system is wrong, and 1.8 s only detects a regression.
The longest lag of each simulated run, in seconds:

| Round trips, ms | Seeds | Only writes | Beside transfers | From 3 s after a zone's loss |
|---|---|---|---|---|
| 2 to 4 | 8 | 0.47 to 0.58 | 0.43 to 0.58 | 0.46 to 0.48 |
| 20 to 40 | 8 | 0.62 to 0.70 | 0.70 to 0.78 | 0.64 to 0.76 |
| 50 to 100 | 24 | 1.03 to 1.29 | **1.17 to 1.57** | **1.10 to 1.47** |
| 100 to 200 | 8 | **2.4 to 2.8** | **2.7 to 3.2** | **2.1 to 3.9** |

**Cause.** A commit waits for the running read and then for its own, each of two round trips to the slowest store, or three beside a new leader. An interval ends at the collector's clock, which only messages raise,
and which was 0.1 to 0.4 s old. The call that reserves the segment takes three round trips: its own, the controller's confirmation and its commit. The reported lag also includes the next such call, which has the position.

**Not fixed.** No fix was tried. Running the confirmation beside the commit would save only two of those round trips, and [overlapping reads](../feed-at-scale.md#design) need another check for old disks.

**Test.** `TestFeedHasThePromisedLagWithRoundTripsOf100ms` is expected to fail, and the same with 40 ms passes.
