# Queues that only the routers see

## Problem

The [run on 300 stores](real-machines.md#300-stores-at-250000-writess) had requests of 3.8 s. A store's network was probably saturated while its CPUs were idle, and a spread
seller is cut again only if one of its stores is busy. Since then the routers report late reads, which make a store busy, and late probes, which make it
[hand over its leaderships](gray-failures.md). Each rule had its own test, and no test had both with load that depends on who leads.

## Reproduction

The simulation has 24 stores with 20% of a CPU in use, and 3,000 requests/s, half of them writes. A seller of 8 pieces climbs to 80% of them. Every store's link to the routers
carries the same number of frames a second, enough for even load and too few for an eighth of the seller. One seed each, 18 s:

| Rules | Ramp of 10 s, 250 frames/s | The same, 220 | Step of 1 s, 250 |
|---|---|---|---|
| No reports, as in that run | Never cut; half of the requests fail | | |
| Reports | Cut 4 s after the queue begins; all 24 stores slow, and 45% fail | Never cut; 22 slow, 70% fail | Cut; 20 slow, 70% fail |
| Only the earlier cut | Cut after 2 s; 12 slow, 30% fail | 21 slow, 70% fail | 24 slow, nearly all fail |
| Only the exemption | Cut after 5 s; longest request 0.88 s | 11 slow, 35% fail | |
| Both (chosen) | Cut after 2 s; longest 0.17 s | 0.80 s | 1.24 s |

So the reports did lead to a cut, but too late, and **the handover turned a local queue into an outage**. Three periods of late probes make a store slow, and four of late reads make it
busy. The leaders of the pieces therefore handed over first. Their successors had the same links and more load, and were slow a second later. A store that leads nothing answers
probes at once, which kept the median low, so every store in turn was an outlier. The hold time of 10 s then outlasted the cut. Stores that are saturated by CPU time were exempt for this very reason.

## Changes

- **The exemption.** The planner names the leaders that are 15% above the mean and have a piece of a spread, hot value. Late probes make those busy at once, and slow only after 10 s.
  The exemption lasts 5 s longer than the overload, because the backlog and the window of probes must empty.
- **The earlier cut.** With a queue at the routers, a piece is cut from 0.4 times the mean load of a store, instead of from the mean. Stores that are busy by CPU time keep the old threshold.

The table's exemption covered every store 25% above the mean. That delayed the handover of a lossy store from under 5 s to 6.5 and 7.3 s, in `TestStoresThatAreLossyForRoutersHandOver`,
whose load is uneven. It now covers only stores that a cut can relieve. `TestSpreadSellerIsCutWhenItsLinksSaturate` failed 4 of 4 seeds without the changes, and passed 8 of 8 with their final form.

## Wrong guesses

- The first model charged a probe as much as a request. At a fortieth of the real load, the probes alone filled a link, and we suspected that they explained the outage. It remained with probes at a fortieth.
- The first regression test had links of 320 frames/s, and passed without the changes.
- On processes beside other work, a run without any limit failed requests too: the host withheld half of the CPUs. So the changes are untested on processes. The command is
  `LINK_RATE=800kbit STORE_COUNT=48 EXTRAS= scripts/rehearse-fleet.sh DIRECTORY --rate 6000 --hot-preload 120000`; the mean link needs 450 kbit/s.

## Open

- A lossy store that leads such a piece keeps its leaderships for up to 10 s longer.
- A handover can still saturate its successors' links if no value can be cut, for example with all links above two thirds of their capacity. [A third of the stores](slow-store-limit.md) can then be slow.
- Only the template path times its point reads. Other reads, and writes, count only when they time out.
