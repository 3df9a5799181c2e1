# A large move with history and the feed

A partition of 200 GB takes 50 minutes to copy. At 20,000 writes/s its voters must keep 13 GiB of log for that long, which is the whole budget of a store with 54 GiB free.
The [earlier large moves](scale-f897b38.md#a-large-move) took 5 minutes, stayed far below the budget, and had neither history nor the feed.

One disk of 80 GB held all four stores, so time and budget were reduced together. Each build had `getDefaultCatchUpRetentionBytes` replaced by a constant, and ran `scripts/measure-move.sh` once.
The move is a drain of the leader's store, because a move by statement is urgent and ignores `--copy-rate`.

| | First run, at 088bac11 | Second run, at 4cd77580 |
|---|---|---|
| Scale; log budget | A tenth; 1,382 MiB | A thirtieth; 461 MiB |
| Partition; copy rate | 4.1 GiB; 15 MiB/s | 3.1 GiB; 31 MiB/s |
| The 32-CPU machine | Starved by other work, at load averages up to 72 | Shared, but the cluster had priority |
| Snapshots; copy; catch-up | 1; 287 s; over 200 s | 1; about 110 s; about 117 s |
| Largest log of a voter | 1,393 MiB | 785 MiB, of which 177 before the move |
| Writes during the catch-up | **About 1,000/s for three minutes** | 20,000/s |
| Failed requests; longest | Most writes after the copy; 12 s | 0 of 5.2 million; 0.24 s |
| Worst window's p99: reads, writes | Not evaluated | 17 and 205 ms, both during the copy, so the gates were missed |
| Wrong answers; `hotsplit check` | The check was stopped | 0; no problem in 11 million keys |

The reduction favours the second run, because 256 MiB of log are outside the budget at any scale.

## The first run found a bug

The starved leader already queued writes during the copy, and was then reported slow, so another voter took over during the catch-up. That voter had discarded the copy's log a few seconds earlier,
because only a leader extended its retention for a copy. The learner had received everything, so it carried on. But the throttle measures the lag as the leader's log above the learner's applied index.
With the start of that log missing, the lag seemed to grow in every period, and the admission limit fell to its floor although the learner gained about 130 entries a second.
Had the leader changed during the copy, it would have started over.

| Option | Verdict |
|---|---|
| A follower extends its retention by the partition's size whenever there is a learner | A crawling copy could then use up the store's allowance for all copies. Not built |
| The learner reports its own unapplied bytes | Repairs the throttle, but not the restart. Not built |
| Heartbeats name the copies and their progress, and every voter retains what the leader does | Chosen. `TestCopyOutlastsChangeOfLeader` takes a further snapshot without it |
| No throttling while the leader lacks the start of the lag | Also kept, for a voter that has restarted or run out of budget. It has no test of its own |

The second run had no change of leader, so only the simulation shows the fix.

## What limits it

One goroutine applies a partition's log. With history and the feed, the learner applied about 38,000 writes/s, against 61,000 to 74,000 without them on other machines, and under 20,000 on the starved one.
A profile of that starved learner had 38% of the applier's time in seeks for old rows, and 37% in memtable inserts. So a partition with such a load has less than twice the headroom that it needs, and should be split before it is moved.
