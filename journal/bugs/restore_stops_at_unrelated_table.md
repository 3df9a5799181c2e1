# A whole restore stopped at an unrelated new table

- **Found by:** A model that did not write the code, reading [the fence of a stalled restore](stalled_restore_acts_after_rerun.md). No release had the bug.
- **Symptom:** A client created a table while the restore was creating its own. The restore stopped, blamed a second run, and could not be repeated beside that table.
- **Cause:** Any usable table counted as the work of a completed rerun.
- **Fix:** A rerun publishes all tables at once, so the restore continues while one of its own is hidden. Before its first table it still stops, and now says that it needs a cluster without tables.
- **Test:** `TestRestoreContinuesBesideUnrelatedNewTable` in `internal/control/controller`.
