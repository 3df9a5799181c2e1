# @@gtid_executed misses a commit of another router

- **Found by:** A model that did not write the code, in two new clusters.
- **Symptom:** A second router reported a position before an acknowledged commit.
- **Cause:** It waited for the feed to reach its own clock, plus at most 2 s of wall time.
- **Fix:** It refreshes the catalog, takes a snapshot of all table groups, and waits for that timestamp.
- **Failed attempts:** None.
- **Cost:** One request to the controller and one snapshot for each position.
- **Tests:** `TestPositionHasCommitsOfOtherRouters`.
