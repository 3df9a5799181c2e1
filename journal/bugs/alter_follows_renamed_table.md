# An ALTER TABLE that waited for a RENAME changed the renamed table

- **Found by:** A model that did not write the code, testing the table fence with paused stores. No release had the bug.
- **Cause:** The request named only the table's id, and was repeated after the rename.
- **Fix:** It names the table's version, or below cluster version 3 its name. After a refusal the router resolves the name again, also for several clauses.
- **Test:** `TestFence/ChangeFollowsTheName` in `sqlengine`.
