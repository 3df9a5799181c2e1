# A pause of 5 s discarded a copy

- **Found by:** A model that did not write the code, by reading the planner and scripting the interleaving on processes.
- **Symptom:** A drain lost 150 MiB of a 200 MiB copy, and started over on another store.
- **Cause:** Two rules decided: the controller waits in proportion to the copied bytes, but the planner cancelled as soon as the target was not up.
- **Fix:** The planner cancels a routine move only for a dead target.
- **Cost:** A repair whose target fails waits 15 s or more, not 2.5 s, before it chooses another.
- **Test:** `TestRoutineCopyOutlastsAPauseOfItsTarget`.
