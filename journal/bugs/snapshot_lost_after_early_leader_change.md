# A snapshot was lost if a leader changed within 2 s of its start

- **Found by:** A model that did not write the code, by reading `takeRoundSource` and stopping a store.
- **Symptom:** After the new leader's first write, the transaction's reads got 1213.
- **Cause:** Until its first renewal, the lease on the history was only in the old leader's memory.
- **Fix:** A transaction renews the lease as soon as it has its snapshot, which reaches every replica and starts the recording. An autocommit query, which can run again, still waits.
- **Cost:** A message to each of those stores, a log entry in each partition that was not recording, and a minute of recording also after a short transaction.
- **Test:** `TestSnapshotOutlastsEarlyLeaderChange`.
