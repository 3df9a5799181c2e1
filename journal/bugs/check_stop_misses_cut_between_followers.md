# `check-stop` missed a cut between two followers

- **Found by:** A model that did not write the code, by reading. It was shown in a unit test, not on processes.
- **Symptom:** It approved the stop of a leader whose followers could not have elected another.
- **Cause:** It used only the leader's list of unreachable stores.
- **Fix:** One of the remaining stores must reach a quorum, by its own list.
- **Test:** `TestLeaderMayNotStopWhileItsFollowersAreCutFromEachOther` in `internal/control/controller`.
