# A list orders unrelated writes by the stores' clocks (open)

- **Found by:** The author of [lists at a timestamp](../list-snapshots.md), by reasoning.
- **Symptom:** A client writes to one store, waits, and writes to another through another router. If the second store's clock is behind by more than that takes, a list can show only the second write.
- **Test:** `TestListKeepsOrderOfWritesDespiteSlowClock` is expected to fail.

## Why a list alone cannot fix it

Take two runs in which writes A and B are applied on two pieces between the same two polls, and no message passes between their stores. In one A ends before B starts, and in the other B ends before A starts.
Without clocks, every node has the same history in both runs. So a list may show both or neither, but not one. In a sale such pairs overlap without end, so it must wait for an interval
without writes, or the writes must wait for a message. This is the SNOW theorem's case (Lu et al., OSDI 2016).

| Design without a clock | Verdict |
|---|---|
| Validate the range, and hold the writes after two conflicts | Built, and now used [below cluster version 5](list_omits_commit_in_upgrade.md) |
| Each round of a view delays acknowledgements until all pieces have answered | Not built. Every write of the seller would wait for its slowest store, for most of the time |
| Each write asks the relays for its position | Not built. It adds two messages for each view to every hot write, and reads must wait for writes in flight |

## The attempt

A build used the first design for all lists. It needs no clock, and is correct. It also lacks views, so these figures overstate what a hold alone would cost.

| Load | With timestamps | Without |
|---|---|---|
| `step 40000` with 10% lists on 32 cores: failed requests (three runs; one) | 0 | 180 |
| The same: p99 of point reads and of lists | 5 ms, 21 ms | 2.0 s, 3.0 s |
| 2,500 requests/s on a shared machine, three runs each: p99 of lists, ms | 21, 71, 250 | 92, 172, 942 |
| Simulation, one store answers after up to 0.4 s: longest list | 1.1 to 1.2 s | 3.5 s |
| Simulation, one store answers after 0.9 s | 1.2 s | Lists fail |
| Simulation, 64 pieces and 48 routers: reads for a list | 15 to 28 | 176, 212 |

So it fails the sale and four fault tests, and was not kept for cluster version 5.
