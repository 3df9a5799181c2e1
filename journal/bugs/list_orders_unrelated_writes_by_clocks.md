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
| Validate the range, and hold the writes after two conflicts | Built, and now used [beside stores of cluster version 4](list_omits_commit_in_upgrade.md) |
| Each round of a view delays acknowledgements until all pieces have answered | Tried as [a hold in the views](#the-second-attempt-a-hold-in-the-views) |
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

## The second attempt: a hold in the views

A cut needs no clock if two consecutive rounds find the same position in each piece. So a build made a view's round hold the seller's new writes, repeated it until that was so or the hold's 250 ms had passed,
and then released them. It only counted those proofs, and still answered by timestamps. A complete design would also wait for them, and for prepared writes.

| Simulation with 1,000 inserts/s, three seeds | Holds that proved a cut | Median hold | p99 of the writes, without and with holds |
|---|---|---|---|
| 40 pieces, healthy | 67 of 67 | 4 to 5 ms | 3 to 4 ms; 5 to 8 ms |
| The same, and one store answers after 0.9 s | **0 of 3** in 3 s | | 4 ms; 240 ms |
| 32 pieces, 3 ms of delay, and one store answers after up to 0.4 s for 3 s of 3.5 | 19 of 29 | 65 to 275 ms | 23 ms; 265 ms |
| 64 pieces, 48 routers and 10 ms of delay | 12 of 12 | 210 to 260 ms | 190 ms; 300 ms |
| The same, and one store answers after 0.9 s for 3 s of 4 | **0 of 9** | | 75 ms; 200 to 310 ms |

A simpler build held the writes for two rounds, without checking. `step 40000` with 10% lists and 12 pieces on 32 cores then failed no request in two runs. It held its gates in the one on a quiet host,
with a p99 of 30 ms for writes and 5.8 ms for reads. The three runs without holds had a busy host and missed, so they are no comparison.

**So a small, healthy cluster could afford the hold, and one with a slow store cannot.** The last shown write of each piece must precede the first omitted one of the other, and only messages can prove that.
So the pauses of two pieces add up to at least the round trip between them. A view must then fail its lists beside a slow store, stop the writes for that time, or use clocks after all.
The first two break other guarantees, and the third leaves the bug. Nothing of it was kept.

| Other design | Verdict |
|---|---|
| Hold only the slow piece for long, and the others briefly inside that time | Not built. It is the best lead: only that piece's writes would wait, for one more round trip. But a list would wait twice for it, and the views of all relays would have to share their holds |
| A second round without a hold | It needs an interval without writes. At 87,500 writes/s one of 1 ms never occurs |
| Use clocks only if measured offsets exclude the skew | A measurement is exact only to a round trip, and two point reads can reveal the order of writes that are that close. It also trusts the clocks between measurements |
| Let each clock run on from the highest timestamp that it has received (Lamport, 1978) | Not built. The bug would then also need a link that is slower than a whole write. But a clock that was once ahead would keep all others ahead, and `AS OF` with them |
