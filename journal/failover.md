# The 2 s failover

## Problem

Chaos seed 32 (`--stores 3 --zones 1`) once answered nine writes with 1180 after 1.9 s, during `rollback-store`. The log showed
three suspects: one peer noticed the kill 0.5 s after the other, the store returned with its old disk and forced elections, and a
merge was aborted just afterwards. The guarantee was narrowed for want of a cause.

## Finding the cause

`TestWritesResumeAfterAnyStoreFailure` sweeps the kind of failure, its length and the disk that returns, and times every write.

| Sweep | Seeds | Failed | Longest write of the others |
|---|---|---|---|
| Failures at random times | 100 | 0 | 1.25 s |
| Failures just after a step of a split, merge or move | 60 | 1 | 1.78 s |
| After changes 1 and 2 | 100 | 2 | 1.46 s |
| After change 3 | 150 | 0 | 1.85 s, from the harness; see below |
| With one-way cuts and stalled disks added | 60 | 4 | 1.84 s |
| After change 4 | 60 | 0 | 1.62 s |

I expected the old disk, and the first row clears it: with its forced elections no write took over 1.25 s. The cause was the
merge. Its freeze lasts milliseconds, so random times miss it, while chaos merges several times a second on starved CPUs. The
logs of the chaos run were not kept, so this is the mechanism that fits them, not a replay.

1. **A merge that lost its leader kept the right partition frozen** for the election (up to 1 s), until the next maintenance tick
   (0.5 s), and for a second attempt to freeze, which waited 0.8 s for the failed store. An interrupted merge is now noticed within
   20 ms and always aborted. The unfreeze goes to all replicas at once, where a silent one used to cost 0.5 s.
2. **The replica with the longest log could be backing off.** If it noticed the failure first, the other refused its pre-votes, and
   its fourth attempt could come 1.7 s after the failure. It now campaigns at once when a shorter log asks for its vote. I found
   this by reading, and did not measure it apart from 1.
3. **A rolled-back replica of an idle partition never caught up** if its old descriptor did not name the leader. Its ping went to
   the old members, and the leader believed that it was up to date. It blocked its children's snapshots too, while `status` showed
   all replicas, so the next failure took the quorum. A recovery probe now wakes the leader.
4. **A store that reported itself unhealthy got a whole liveness timeout more.** A stalled disk took 1 s + 0.8 s to detect, and a
   store that hears nobody 0.8 s + 0.8 s. The second wait is now 0.3 s.

The 1.85 s came from frames that a host without power "retransmitted" when its cut healed, which made it look alive for another
0.8 s. The sweep now resets its connections.

The peers notice a kill at different times because only one with traffic sees a failed connection: an idle pair redials for each
heartbeat, and a queued send counts as a success. That costs 0.5 s of the 2 s after a kill, no more than a power loss does, and
was left.

## Result

At `900e40a`, 1,500 seeds with 6,000 failures failed no write. The longest write of a run was 0.95 s at the median, 1.60 s at the 99th
percentile and 1.74 s at most. Chaos seed 32 passed three runs of five minutes, each alone on 8 cores; during the faults that allow no
delay, its longest request took 0.99 s.

## The slow backlogs

Chaos seed 910331 had reported requests of up to 7.8 s after outages, which took at most 1.1 s once sent. It shared 16 CPUs with three
other runs.

| CPUs for the run | Used | Runs | Requests over 2 s outside the faults that allow it |
|---|---|---|---|
| 8 | 5.0 to 5.3 | 3 | 0; the longest took 0.98 s |
| 3 | All | 1 | 2,532, and no wrong answer |

The run needs five CPUs and had four. An outage of 8 s queues 8,000 requests in the generator, and without spare CPU time they drain
slowly. Nothing was changed in the system or in the allowance. A violation now says how long its request waited for a connection.

## The 13 s after a lost machine

After a machine was destroyed among 295 stores and 1,200 routers, at the peak of a sale, some requests took 13 s and 0.3% failed. The logs were not kept, and a
router logged nothing about a request that timed out. It now names the partition and its stores.

| Guess | Check | Result |
|---|---|---|
| Dial, handshake and lookup timeouts add up | Reading | No: every request ends after 1.9 s, so 13 s are the benchmark's retries and its queue |
| Two replicas were on the machine | Reading | Placement ranks that last |
| A thousand elections at once | 30 stores with 600 replicas each on one machine; five stopped, and their packets dropped; a third of 24 routers cut off from the controllers | None failed; the longest took 0.98 s |
| The loss needs the full size | The same cluster on 92 machines, with four destroyed in turn | Two logged timeouts in the minute after the first loss, apart from the three stores below |

That last run collapsed 15 s **before** its first loss. Its ramp lasted 15 s, and a controller failover delayed the split until the seller had 14% of the load. From
then on a third of the requests failed, for a minute, and nearly all of 53,576 logged timeouts named the seller's three stores. Each had 0.2 to 0.3 of a core. One logged 945 changes
of a peer's liveness, many peers at a time and about 2 s apart, while three other stores on its machine logged none. Pieces of the seller were still on them at the end.

1. **Raft's sockets got one turn among 1,200.** A saturated process serves its connections in turn, so a message waits for a whole round, and a commit for two.
   The moves that would have ended the overload need many rounds. Client reads now pass 32 to a round. In `TestBusyClientConnectionsDoNotStarvePeer`, a peer's round
   trip waits for 65 client requests instead of 1,000.
2. **Routers multiplied the load of a slow store** by [polling its followers](overload.md#problem). They now wait up to 1.2 s for a store that answers other
   requests. Otherwise they ask one follower every 200 ms while it still hears from the leader.
3. **A write that had never left the router ended in 1180** if the dial was still pending at the deadline. It is now withdrawn, and ends in 1213.

**These changes did not end the collapse.** In the same scenario at b6a62ae, it began at second 20 instead of 12, again before the first loss and on the seller's three stores.

| One run each, seconds 20 to 75 | Failed | Checks |
|---|---|---|
| cb24ed3 | 35% | Stopped |
| b6a62ae | 41% | No wrong answer in any of 30 shards |

This time one of the three stores was profiled. It got a quarter of a core; the virtual network and the host took most of the machine. 809 readers waited for their turn, as intended.
But about 300 more waited for `Node.mu` in `CheckLeader`, which every "not leader" answer calls, and 113 Raft batches waited in the same queue. A reader that blocks on
the mutex has used its turn, so the limit does not bound that queue. The store had over a hundred peers, probably because all pieces were moving at once. 

The status output showed the planner's part. With the three stores at 27 to 48 times the mean load, it passed leaderships among them and cut the 32 pieces 8 ways each, and
then started dozens of moves at once. It had probably lost its record of the split in a second change of controller. Four changes were made, and not measured apart:

- Pieces that crowd a store are moved and not cut, whatever the planner remembers.
- At most 16 urgent moves leave a store at a time.
- A store sends at most 200 extra heartbeats a second to poll its moves.
- `CheckLeader` takes the mutex once in 50 ms for each partition.

In the same scenario at a58b3e2, which also has other work on saturated stores, the seller was split at second 15 with 18% of the load and was spread by second 23.
One request failed in seconds 20 to 75, 3 s after a machine was destroyed. No shard had a wrong answer. The pieces were then halved 27 times, because each receives every
list and so stayed above the least load for a split. That floor is now twice as high for a hot piece, which was not run at this size.

So the loss of a machine does not by itself cause such delays, and saturated stores of the hot seller do. That the original run had this cause is likely, not proven.

The second change can slow a failover by up to 200 ms. The run on one machine took 1.04 s afterwards. In 119 of 120 simulated seeds, the longest write was 1.01 s at the median and
1.58 s at most. The other failed because a merge had left a partition with two voters.
