# A candidate that cannot win delays the election by 2 s

**Found by** `TestWritesResumeAfterAnyStoreFailure`, once an unrelated change had shifted its draws.

**Symptom.** After a cut had healed, a partition had no leader for over 2 s, and a write timed out.

**Cause.** The cut store received an old `MsgTimeoutNow`, and its vote request deposed the leader. Both other voters refused it for its short log, but postponed their own campaigns
by twice the measured round trip. That was the length of the cut, because the store's batches had waited as long.

**Fix.** A voter postpones its campaign only for a candidate whose log is at least as long as its own.

**Test.** `TestLeaderThatAStaleCandidateDeposesCampaignsSoon`.
