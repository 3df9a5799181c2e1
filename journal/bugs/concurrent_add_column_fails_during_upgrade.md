# During an upgrade, concurrent ADD COLUMN statements failed

- **Found by:** A model that did not write the code, adding two columns at once below cluster version 3. One statement reported "partly applied".
- **Cause:** The router predicted the id of its column, and then required that no other column had changed.
- **Fix:** It adopts the id that the controller assigned, and redefines only what the statement changes.
- **Test:** `TestAlter/StepsKeepConcurrentChanges` in `sqlengine`.
