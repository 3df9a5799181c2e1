# Repeated handovers delay a repair

- **Found by:** A model that did not write the code, trying the [choice of a successor](handover_returns_to_unreachable_controller.md), which made it worse.
- **Symptom:** Stores and routers reached disjoint sets of controllers. A killed store was rebuilt after 56 s with three controllers and 106 s with five, against 44 and 61 s before that change, and 32 s without the cut (one run each).
- **Cause:** The leader tries every successor that the routers reach, and each term restarts the dead timeout.
- **Fix:** The start of each outage is [saved](../fleet-liveness.md).
- **Test:** `TestHandoversDoNotDelayRepair` in `controller`.
