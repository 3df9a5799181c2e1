# Failovers took over 2 s on slow networks

- **Found by:** A model that did not write the code, pausing stores at round trips of 150 ms, and a zone beside noisy hosts and disks of 40 IOPS.
- **Symptom:** Writes got 1180 up to 2.2 s after a store's pause, and 2.4 s after a zone's.
- **Cause:** [Election timeouts](../slow-elections.md) ignored the round trip, and the first write then waited another one for the row locks.
- **Fix:** A replica that has refused a write fetches the locks as soon as it wins. In one run of three failovers, that alone lowered the failed writes from 42 to 11, and the last one's end from 1.89 to 1.76 s.
- **Open:** With the zone, 3 writes failed instead of 15 and 19, but the last still ended after 2.5 s. In 30 simulated runs it ended after 1.7 to 2.1 s. Two traced partitions had one election, whose steps each waited for a pause or a sync.
  The outlier on real processes is unexplained.
- **Not built:** Campaigning one tick earlier. The other voter may not yet have given up the leader, and would drop the pre-vote.
- **Test:** `TestNewLeaderFetchesLocksForARefusedWrite`.
