# A collector's earlier read cleared the mark of an old disk

- **Found by:** A model that did not write the code, by reading. It was shown in a unit test, not on processes.
- **Symptom:** A store that a heartbeat had shown to be rolled back counted as repaired. If a second one followed and their partition moved before the collector's next read, the feed would have missed a gap.
- **Cause:** A collector reads ahead, so its report can precede the store's restart. Any report without the flag confirmed the store.
- **Fix:** Only a report from the store's current start confirms it.
- **Test:** `TestReportFromBeforeARollbackDoesNotConfirmTheStore` in `internal/control/controller`.
