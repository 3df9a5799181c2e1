# A store with a full disk took 10 s to stop, and exited with 1

**Found by** a model that did not write the code, with SIGTERM and a data directory on a full tmpfs.

**Cause.** The stop waited for a flush that only shortens the next start, and then reported that Pebble could not write the end of its unused log.

**Fix.** An exhausted store skips that flush, and a full disk is no error when the tables are closed: the Raft log has their writes. It now stops in 20 ms.

**Test.** `TestStoreWithoutAFreeByteStopsCleanly` in `store`.
