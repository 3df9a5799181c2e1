# The change feed at 60,000 partitions

## Problem

On 300 stores the feed lagged by 122 and 154 s. A store waited 63 ms for its confirmations, and the collector read every other partition singly, 128 at a time, after it had loaded their routes.
So a slow network, a hot partition's second page or a zone's loss made an interval cost a request for each partition. Reading, building and publishing also ran in turn, and a segment of 32 MiB holds a third of a second of the target's load.

## Design

| Decision | Rejected, by reasoning |
|---|---|
| A store waits for its confirmations, also for those of replicas that start to lead meanwhile, and continues a partition's pages up to the response's size | A wait that follows the round trip: the confirmations tell when they are done |
| Keys without an answer are requested from all stores, which needs no routes | Asking their cached leaders: after a zone's loss 20,000 routes are wrong |
| Above 256 gaps, a request names what its store has not answered | All gaps to all stores: 160 MB for each poll |
| Single reads start after 0.5 s without progress, and skip what is answered meanwhile | None at all: only they resolve abandoned transactions and return refusals |
| One goroutine reads ahead, and the session publishes all finished reads as one segment. It builds that during its call to the controller | Overlapping reads: by the model's timings about 0.3 s less at 70 ms, but a store needs one call at a time for its marks |
| A segment may grow with the stores, and its largest commit does not count | See [the large DELETE](bugs/large_delete_stalls_feed.md) |
| The collector leaves a silent controller after 0.5 s, or three times its last call | A fixed short timeout: a slow controller would never answer in time |

Reading ahead adds a hazard. A store can answer, lose those commits to an old disk, and answer again, all before the controller has the first answer's mark. So each request
carries the mark of the store's previous answer. Without that, `TestFeedReportsGapWhenStoresLoseWhatWasReadAhead` fails in 6 of 6 seeds.

The feed takes no barrier and pauses no proposal. An interval costs a store one request, another while leaders move, and one confirmation for each peer: 4.5 to 6.9 requests a second in the model below.

## Measured

Alternate runs against 52b78ada, with all processes and the delaying proxies on four CPUs of a busy machine.

| Three runs each | Before | After |
|---|---|---|
| 3 stores, 6,000 partitions, 70 ms: median lag; longest, s | 14.2, 17.4, 15.9; 25 to 32 | 0.37, 0.46, 0.43; 0.50 to 0.65 |
| A `DELETE` of 40 MB: longest lag, s | 18.3, 25.6, 27.6 | 0.4, 0.3, 0.5 |
| 9 stores, 4,500 partitions, 30 ms: longest lag before a zone and the leading controller stop, s | 5.5, 4.5, 4.2 | 0.4, 0.4, 0.4 |
| The longest time between two segments at that loss, s | 3.4, 3.8, 4.5 | 1.6, 1.6, 1.5 |
| The longest lag after the zone's return, s | 4.5, 5.2, 5.9 | 0.6, 0.8, 0.9 |

By itself, the shorter call to the controller took that pause from 3.9 to 1.6 s. Including new leaders took the simulation's longest lag beside transfers from about 1.42 to 1.36 s, in the median of 16 seeds. The other changes were measured only together.

`BenchmarkFleet` runs a real session against models of 300 stores with 60,000 partitions, 250,000 commits and 1,000 leader changes a second, and an archive of 100 MB/s. A zone elects its leaders within 2 s. It checks the number of commits. Three runs on four shared CPUs:

| Round trip to each store, the controller and the archive | Longest lag before the loss, s | After it, s | From 5 s after it on, s | µs a commit, with the models' quarter |
|---|---|---|---|---|
| 5 ms | 0.49 to 0.60 | 3.1 to 3.6 | 1.2 to 3.0 | 9.1 to 9.5 |
| 70 ms | **2.0 to 2.2** | 4.2 to 4.4 | **4.6 to 4.9** | 8.2 to 9.4 |

A quieter moment gave 6.8 and 7.2 µs, and a lag of 0.43 s from 5 s after the loss on at 5 ms. So the target's load takes about two CPUs, and catching up needs as many again.

## What stands in the way

- At 70 ms an interval needs two rounds to the slowest of 300 stores, 0.55 s, and a segment needs the controller's confirmation and commit, a check and an upload, 0.47 s. The lag reaches twice their sum.
- No interval ends while one partition has no leader, and the next is not read meanwhile. After a failover the lag is the slowest election plus the time to catch up.
- A segment is one upload, of about 34 MB/s at the target. The check of the previous segment abandons its download, which closes a connection. Neither was measured with a remote S3 server.

## Wrong guesses

- Exempting the largest commit from a whole segment's limit let 56 MB share one segment, and made `TestLargeTransactionsArriveWhole` fail now and then. Half a segment may accompany it.
- A deadline on the reader's wait at the controller made the shared client look for another leader. The reader cancels that call instead.
