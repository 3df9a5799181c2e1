# The feed lagged on slow networks

**Found by** a model that did not write the code, with 6,000 partitions behind delaying proxies, and by the runs on 300 stores.

**Symptom.** With round trips of 70 ms, the feed lagged by 14 s in the median.

**Cause.** A store waited at most 63 ms for its confirmations. The collector then read every partition singly.

**Fix.** The store waits for them, and the collector asks the stores again for the missing keys. See [the design](../feed-at-scale.md).

**Test.** `TestFeedKeepsUpOnASlowNetwork` in `simulation` allows no single read beside leader transfers. [The lag still misses its goal](feed_lag_grows_with_round_trips.md) on that network.
