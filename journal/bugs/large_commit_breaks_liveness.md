# A large commit made healthy stores look dead

- **Found by:** A model that did not write the code, inserting 14 MB over links of 100 Mbit/s.
- **Symptom:** Every attempt got 1180, peers were declared dead 47 times, and 9% of the writes to another table failed.
- **Cause:** Only a whole batch counted as a heartbeat, and the entry took over 0.8 s. The router also sent copies to both followers, and its small requests waited behind them.
- **Fix:** The bytes of an incomplete batch count. A write of 1 MiB or more has its own connection, and goes to the followers only after 1.1 s without a byte from the leader. No request fails. The three were not measured apart.
- **Cost:** Such a write finds the successor of a paused leader up to 1.1 s later, within its longer timeout. Small writes of that leader still wait behind the entry, here up to 1.25 s.
- **Tests:** `TestPeerLivesWhileItsLargeBatchArrives`, `TestLargeWriteGoesOnlyToItsLiveLeader`.
