# A node that was absent while all controllers were replaced never found the new ones

- **Found by:** A model that did not write the code, which paused a store and a router and replaced the controllers as the manual says.
- **Symptom:** The store stayed `dead`, and the router gave 1213 for DDL and generated ids, until they were restarted with a new `--join`.
- **Cause:** Only controllers named controllers.
- **Fix:** A store answers a survey with the members that the leader has last named to it. A router whose watch fails asks three stores each second, as it did for the catalog.
  A store asks three peers after each 10 s of failed heartbeats. That only adds addresses, and each connection still names its cluster.
- **What remains:** A node that knows no store, because it has no replica or route, needs a restart.
- **Test:** `TestPausedNodesFindReplacedControllers` in `test/operations`.
