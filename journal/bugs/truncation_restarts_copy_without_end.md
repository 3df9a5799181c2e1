# Log truncation restarted a copy without end

**Found by** `TestRandomFaults`, seed 14 at 3759b187.

**Symptom.** A learner of a busy partition got no copy in two minutes. Every 0.7 s an attempt ended with "the leader's log now starts at
49711, after the snapshot at 49439".

**Cause.** The leader kept a fixed budget of log for members that catch up, and a sixteenth of it once the store's logs exceeded it. The
writes during a copy grow with the partition, so past some size every attempt overran the budget, and the partition only grew. The seed
had drawn a budget of 32 KiB, and 400 entries a second. The default budget is at least 8 GiB, or 512 MiB once exceeded, so a real
cluster needs a far larger partition or backlog. Log-only voters, ingestion and slower polling were suspected, but the rule is older.

**Fix.** The receiver already reports its progress. Until that member has caught up, the leader keeps eight times the most that one attempt
has copied, on top of the budget. A store withdraws this when its disk is full, or its logs exceed the default budget by a quarter, which bounds disk and memory.

| Option | Result |
|---|---|
| A larger budget in the simulation | Not tried: it hides the case |
| Eight times the snapshot's whole size | Failed both `TestCrawling` scenarios: a copy that cannot end pinned too much log, and its move was not dropped |
| A factor of one | No margin: the seed's copies ran at about 125 KB/s, near the estimated rate of its log |
| The partition's size for every lagging member | Not tried: one slow store would retain log in hundreds of partitions |

**Limits.** A copy still starts over if the log grows more than eight times as fast as the copy proceeds, or passes the store's bound. The first
attempts can fail before they have copied enough, and a new leader has to learn the progress again.

**Tests.** `TestCopyOutlastsCatchUpRetention` in the simulation, and `TestRetentionDropsTheLogOfCopiesLast` in the store package.
