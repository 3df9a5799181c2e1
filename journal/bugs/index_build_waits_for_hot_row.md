# A local index build waits for a hot row

- **Found by:** It is what remains of [the starved index build](index_build_starves.md), whose entry has the finder and the attempts.
- **Symptom:** The build waits for as long as overlapping multi-partition commits write one row without a gap.
- **Cause:** It needs a moment at which the row has no prepared write.
- **Open:** A fragment does not record its table version, so a store cannot tell that an update without an entry maintains the index.
- **Test:** `TestBackfillPassesContinuouslyPreparedRow` in `kvclient` has the expected failure.
