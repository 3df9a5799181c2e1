# A store that was marked slow won elections

- **Found by:** The run on [300 stores](../full-load.md#why-300-stores-failed), in which starved stores gained 3,000 leaderships when a zone failed.
- **Cause:** The order of campaigns depended only on the partition id.
- **Fix:** [The other voters refuse its pre-vote and campaign first](../late-peers.md), unless it has the longest log.
- **Tests:** `TestSlowStoreWinsNoElection`, `TestSlowStoreWithTheLongestLogWinsAtOnce`.
