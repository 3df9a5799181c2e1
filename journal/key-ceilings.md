# Proving a hot seller's new orders absent

## Problem

Three one-CPU stores with 95% of the order mix on one partition served 55,000 requests/s at f897b38, and could not serve 40,000 after row locks and
[block summaries](table-layout.md) had replaced the key filter. At 20,000 requests/s the leader took 92% of its CPU against 68%; the followers were unchanged.

An order cost the leader three memtable seeks and two iterators: its own key when the `INSERT` locks it, the prefix of its items, and the items again at apply.
That was 1.45 of 4.6 s in the profile. Summaries save disk reads, but a hot seller's keys are in the memtable, which has none.

## Options

| Option | Outcome |
|---|---|
| Bring the key filter back | It scans a partition to cover it, which is the worst moment during a step, and cannot answer for a prefix. It did cover random ids. |
| Remember a probed prefix until the commit | Saves only the third seek. |
| The largest key of each hash vector and index, as an entry of the row cache | Chosen. Epochs, eviction and the check against concurrent writes exist there already. |

A ceiling is loaded after eight seeks under its prefix found nothing, so a seller with an order a minute never pays for one, and a hot one has all of
them after about 2,000 orders. A probe of a prefix [also leaves one](cold-data.md#cpu-time-with-cached-data). Random ids gain nothing, and ids that arrive far out of order gain less.

## Result

The same load, one run on a busy machine: the seeks left the profile, and the leader took 84% of its CPU. The rest of the distance to f897b38 is the
lock request itself and the lock table, about 0.6 s. [Overload](overload.md) has the rates at saturation.

## Why the round trip of the first INSERT stays

Skipping it saves 9% of all CPU time, but error 1062 must come from the `INSERT` for every row that was committed before the statement began. Without a clock, a router can know that only
from a message after that instant, or from an exclusive claim on the key that other writers must revoke. Order ids from many routers interleave, so a claim would cover one key and cost the same message.

The request already needs no quorum when it finds nothing, no goroutine, and above a ceiling no seek. The order's items need no request. What is left was profiled on a hot seller's leader, at 14,000 requests/s:

| Part | Share of the leader's CPU time | What removing it would take |
|---|---|---|
| The lock request, whole | 10% | |
| Of that, the two entries of the lock table | 4%, and 2% more at the commit | Two concurrent inserts of a key would both succeed, and one `COMMIT` fail. `get_or_create` depends on the wait |
| Memtable inserts, also on each follower | 15% | Of 1.75 keys a request, 0.5 are deduplication records. One record for each run would change the stored format |
| Allocation | 9%; 3% at the router | No site has over 11% of the bytes |
| System calls | 16%; 33% at the router | An order is four statements |

None of these was changed. The most that pooling and a cheaper lock table could save is estimated at 3% of all CPU time.
