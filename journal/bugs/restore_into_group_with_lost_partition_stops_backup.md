# A restore into a group with a lost partition stopped the feed

- **Found by:** A model that did not write the code, which followed the documented steps after `store forget --force`.
- **Symptom:** `restore --table` did not end, and no later commit was archived.
- **Cause:** The controller created the table in its old group, whose lost partition the collector then waited for.
- **Fix:** A table group with a lost partition takes no new table. The error says to drop the group.
- **Test:** `TestGroupWithALostPartitionTakesNoTable` in `internal/control/controller`.
