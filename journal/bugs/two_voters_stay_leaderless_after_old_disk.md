# Two voters stayed without a leader after an old disk

- **Found by:** A model that did not write the code, which ran a load under zone cuts and old disks with `--log-voters eager`. It showed in 2 of about 14 rollbacks.
- **Symptom:** Some partitions had no leader for minutes, although all stores ran. Each had two voters and a learner.
- **Cause:** A recovery beside a silent voter raises the term of the others by 1,024. The voter with the old disk took that term as its floor, and silently dropped pre-votes at or below it.
  The silent voter had the only complete log. After its return no third voter could tell it the term, so it repeated the same pre-vote for ever.
- **Fix:** Raft now sees such a pre-vote, and rejects it with its term. Votes are checked against the floors as before.
- **Tests:** `TestTwoVotersElectALeaderAfterOneWasFenced` in the simulation, and `node/candidate_below_floor.txt`. No fixed schedule has shown the bug on processes.
