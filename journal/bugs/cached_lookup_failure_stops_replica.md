# A segment that a router saw late stopped its replica

- **Found by:** A model that did not write the code, which emulated NFS's cache of failed lookups with strace.
- **Symptom:** The replica stopped with 1236.
- **Cause:** Once the controller had reported a segment, one failed request proved that it was gone.
- **Fix:** A segment is gone only if the archive lists a later one and not it. Otherwise a dump waits for 10 s, and then ends with 1213.
- **Test:** `TestSegmentThatIsVisibleLateIsNoGap` in `test/changefeed`.
