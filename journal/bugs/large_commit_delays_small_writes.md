# Small writes waited behind a large entry

- **Found by:** A model that did not write the code, inserting 14 MB over links of 40 Mbit/s.
- **Symptom:** Writes to another table got 1180. On links of 8 Mbit/s, an insert of 600 KB made its stores look dead.
- **Cause:** Two stores had one connection for all groups, and only 512 KiB of progress counted as a heartbeat.
- **Fix:** [A second connection for large entries](../late-peers.md). From 256 KiB, instead of 1 MiB, a router sends a write only to the leader.
- **Cost:** Such a write finds the successor of a paused leader up to 1.1 s later. Writes of the same partition still wait for the entry, as they must.
- **Test:** `TestLargeEntryDelaysNoOtherPartition`.
