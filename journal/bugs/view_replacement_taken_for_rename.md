# The replacement of a view was taken for a rename

- **Found by:** A model that did not write the code, by reading [the fix of concurrent view changes](concurrent_view_changes_lose_one.md).
- **Symptom:** ``CREATE OR REPLACE VIEW `İx` `` always got 1412 if the view `ix` existed.
- **Cause:** The controller compared the names with `strings.EqualFold`, which separates some that the catalog takes as equal.
- **Fix:** It looks the created name up in the catalog.
- **Test:** `TestRenameByOldRouterLosesNoReplacement` in `internal/control/controller`.
