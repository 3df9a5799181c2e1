# A stalled `controller forget` could remove the successor

- **Found by:** A model that did not write the code, reading the other commands for the mistake of [the stalled restore](stalled_restore_acts_after_rerun.md).
- **Cause:** `forget` and `remove` named only an address. A process that resumed after a new controller had joined there made the peers ignore that one, and removed it.
- **Fix:** Both requests name the ids that the command has seen. A controller of 088bac11 ignores them.
- **Also read:** `backup` creates each file exclusively. The import's drops, loads and checkpoints are fenced. A stalled `import` can still create a hidden table under a name that has become free; it then fails, and `DROP TABLE` removes that.
- **Test:** `TestDelayedForgetSparesTheSuccessor` in `internal/control/controller`.
