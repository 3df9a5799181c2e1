# Moving a hot seller's pieces from saturated stores

## Problem

After a step, three stores carry 35% of the cluster's requests and must also copy the seller away. On 48 four-core machines at 120,000 requests/s,
f897b38 needed 4.2 s to move a 7 MB piece that an idle store moves in 0.3 s. A 55 MiB seller was back to normal after 8 s, with a longest request of 2.2 s.

The machines' network sends 51 MiB/s on one connection and 124 MiB/s on three, with a round trip of 2.3 to 3.1 ms. So bytes matter more than the
CPU estimate of 0.5 s for 574 MiB suggested: three sources need 1.5 s for that, uncompressed.

## What was built

| Change | Reason |
|---|---|
| A congested leader holds a moving piece's requests, for at most 0.8 s | The copy gets the CPUs and the network, and nothing is left to catch up |
| Routers stop sending to a partition that does not answer ([windows](overload.md#windows-in-the-routers)) | A held request then costs the store no packet |
| All learners are added in one entry, and all old replicas removed in one | Four membership steps instead of eight. The first learner's snapshot is valid for the others |
| The first learner relays its table files while it writes them | Before, the others waited for it to finish and then built the same files again. Now all three finish within about 50 ms of each other |
| Rows travel as one S2 block for each chunk, without the limit of 2,048 keys; the leader is a source too | The network is the limit |

The parts were not measured one by one. With the old planner and spreading off, together, one run each on the same machines:

| Build | Moves of the first pieces | Hot write p99, worst 10 s | Other sellers' write p99 | Longest request | Normal after |
|---|---|---|---|---|---|
| f897b38 | 1.5 to 4.2 s | 2,015 ms | 1,720 ms | 2.2 s | 8 s |
| Stop and stream | 0.6 to 0.9 s | 274 ms | 40 ms | 1.4 s | 4 s |
| With the [new planner](hot-split.md), 62 MiB, other machines | 0.4 to 0.7 s, all 30 | 344 ms | 121 ms | 1.0 s | 2 s |

In the first two runs the old planner cut the seller just before the step, at 1% of the load, and again during it.

## Options not built

| Option | Why not |
|---|---|
| The store refuses with "hold for n ms", and each router polls for the end | With 1,200 routers each has about one request for a piece. A refusal, a poll and a retry cost three times what parking that request in the store's queue does |
| Routers report their held requests to the planner | Clients' connection pools hide the rest of the load anyway. The planner takes a congested store's reading as a lower bound, and ignores readings from a hold |
| The source builds the table files | It moves the larger CPU cost, 3.5 s against 1.3 s for 574 MiB, to the saturated stores |
| The relay forwards rows from memory | It needs a memory bound and a fallback for a slow receiver. The files are on disk already |

## It does not replace spreading

With `--spread-size 0`, a 1,000 MiB seller's 30 moves took 3.2 to 7.8 s, and requests failed for five seconds (one run, with only 9 of 12 generators).
The hold ends after 0.8 s, and the copies then share the CPUs again. A source's profile during the first 2 s: 2.0 of 4 cores in the store, of which 30 to 52% read chunks
(14 to 21% in `pread`, 9 to 12% compressing); the virtual network took most of the other two cores. The roofline at 124 MiB/s a source is 2.7 s before compression.
A longer hold would pass the 2 s limit itself. So stop and stream covers sellers below the spread size, and spreading covers the rest.

## Failures and wrong guesses

- **The rate limit of routine copies counted compressed bytes,** which made them much faster than configured. Three tests failed. It counts row bytes.
- **A dead source cost 2 s of retries.** A refused connection proves that its session is gone, so the copy now starts elsewhere at once. With the leader killed 0.2 s
  into the moves, all 30 ended within 0.82 s.
- **A dead target's two pieces stay on the source for 2.7 s,** until the controller cancels their moves. The source can serve two pieces, so this was left.
- **Progress polls were spent during the copy,** and cutovers then waited for 100 ms ticks. Polling only after the copy showed no clear gain: a median move of 0.65 s against 0.67 s, and
  a longest of 0.86 s against 1.05 s, one run each.
- **A move waited for ever for a planned leader that had become slow** and was handing its leaderships over (35 of 192 simulation seeds). It now ends with another leader.
