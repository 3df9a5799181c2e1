# After one outage, the commit window refused a steady bulk load for as long as it lasted

**Found by** a model that did not write the code, testing [the window](wide_upserts_escape_commit_throttle.md) with 6 clients that insert 3,000 rows over 1,000 partitions,
3 stores behind a round trip of 30 ms, and one pause of two stores or the router. Afterwards 28 to 43 commits per 5 s got 1213 until the run ended. No release has the window.

**Cause.** The limit grew only after fast prepares, and each waiting commit renewed it. But a commit of 30 rounds misses the target latency on idle stores too.
The interval of `commitThrottle` had the same flaw for prepares that always take over 475 ms (seen in a unit test only).

**Fix.** Only timeouts can sustain either limit. Whatever the latencies are, the window admits one more commit for each 1.9 s since the last timeout,
and the bound of the interval halves for each 15.2 s, which ends it after 213 s.

**Rejected** without measuring. A fixed lifetime admits all waiting commits at once, which repeats the collapse. A latency baseline does not hold for commits of mixed sizes.

**Measured** on a loaded machine. Each entry is one run.

| Load | Before | After |
|---|---|---|
| The find, two stores or the router paused | Refusals until the run ends | None from 9 s; 12 s after the pause |
| The find, with one CPU for the stores, not two | Not run | Commits time out again 14 to 19 s after the pause; no refusal from 29 s after it |
| 392 clients upsert 1,000 rows for 70 s: commits (longest time without one) | 129 (28 s) | 159 (24 s); 149 (22 s) |
| 392 clients insert 128 rows for 130 s | 1,819 (7 s) | 1,801 (8 s) |

**Cost.** Under sustained overload the limits loosen until a commit times out again. The second run of upserts had only 3 commits in its last 15 s.

**Tests.** `TestCommitWindowReopensUnderSteadyLoad` and `TestThrottleEndsWithoutTimeouts` in `kvclient`. Two tests that expected a constant limit now expect its exact growth.
