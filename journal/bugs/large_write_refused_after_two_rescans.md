# A large write with LIMIT got 1213 once its watch was lost twice

- **Found by:** A model that did not write the code, by restarting the leader twice during `DELETE ... ORDER BY ... LIMIT 10` on 2 million matching rows.
- **Symptom:** 1213 in 5 of 5 statements, with a message about writers although there were none. Two `UPDATE`s of 60,000 rows did the same.
- **Cause:** The [limit on reported rows](ordered_delete_never_ends_beside_inserts.md), the keys of the first search plus 1 million, also counted the unchanged rows of each repeated search.
- **Fix:** Repeated searches have their own limit, ten times the first search plus 1 million, and their own message. A rolling restart can move a leader away from
  each of three replicas and back, which ends six watches.
- **Rejected:** No limit but the 30 rounds. Beside fast inserts each search is longer than the one before.
- **Result:** With `ORDER BY age + 0`, which does not narrow the watch, 2 of 2 statements that met two restarts succeeded, in 12 and 15 s. Before the fix, 1 of 1 failed.
- **Cost:** Beside bulk writes that overflow every watch, the statement repeats its search ten times instead of once or twice before it gets 1213. That time was not measured.
- **Tests:** `TestWatchOutlastsChangesOfLeader` and `TestWatchEndsAtItsRowLimit` in `kvclient`.
