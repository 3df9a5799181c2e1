# The controllers' leadership alternated without end

**Found by** a model that did not write the code, by letting the routers reach only one controller and the stores only the others.

**Symptom.** A handover every 5 s. Each term restarts the dead timeout, so a killed store was never repaired.

**Cause.** The [handovers](cut_off_controller_keeps_leading.md) for stores and for routers undid each other, and no term remembered the one before.

**Fix.** The stores have priority. A controller that has handed over for the routers, and leads again before a router has reached it, waits for the dead timeout
and 5 minutes more before it repeats that. This holds whatever made the successor return the leadership.

**Safety.** It only omits transfers.

**Cost.** While no controller is reached by both kinds of node, the routers have none, as before the handovers existed. Each later attempt leaves the stores without one for about 5 s.

**Test.** `TestControllerLeadershipSettlesWhereTheStoresReachIt` in the simulation.
