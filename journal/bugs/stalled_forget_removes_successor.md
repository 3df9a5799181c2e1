# A stalled `controller forget` could remove the successor

- **Found by:** A model that did not write the code, reading the other commands for the mistake of [the stalled restore](stalled_restore_acts_after_rerun.md).
- **Cause:** `forget` and `remove` named only an address. A process that resumed after a new controller had joined there made the peers ignore that one, and removed it.
- **Fix:** Both requests name the ids that the command has seen. A controller of 088bac11 ignores them.
- **Also read:** `backup` creates each file exclusively. The import's drops, loads and checkpoints are fenced. Its creations [were not](stalled_import_creates_table.md).
- **Test:** `TestDelayedForgetSparesTheSuccessor` in `internal/control/controller`.
