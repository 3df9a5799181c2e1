# Late lists of a wide seller multiply its views

- **Found by:** `TestWideListsShareTheirReads` with other seeds. A model that did not write the code traced its frames.
- **Symptom:** 2 of 32 seeds exceed the test's limit, by up to 10%, in the first second. Before the views, none of 40 exceeded 79% of it.
- **Cause:** The split's moves are still running then, and lists take over 600 ms. Their routers ask a second relay, which starts its own view. So does a router with stale routes, and each new leader of the first piece:
  one run had four relays. Each view polls all 64 pieces every 38 ms while any list waits, which is 1,700 reads a second, and the limit is about 4,200.
- **Failed attempts:** The slower rounds met the limit, but were dropped, because they appear to trade reads for errors. The samples are small.

  | Change | Seeds over the limit | Failed seeds of `TestWideListsOutlastSlowPiecesAndTransfers` |
  |---|---|---|
  | None | 2 of 32 | 2 of 52 |
  | A list that finds its route stale starts again at a relay | 1 of 40 | Not run |
  | Slower rounds while no list arrives | 0 of 80 | 5 of 40 |
  | Slower rounds as the oldest list ages | 0 of 48 | 2 of 12 |

- **Fix:** The relay is the leader with the highest hash, so a stale route or a transfer rarely changes it. A router probes a late relay after 300 ms. The second starts after 0.6 s if the first is slow,
  after 1.2 s if only some pieces are silent, and after 2.4 s otherwise. A router avoids the first only if the second answers within 0.6 s. A router with many late lists no longer starts its own rounds.
  A view whose rounds no new list needs polls only the pieces that it waits for.
- **Each step,** in failed seeds of the test below: 11 of 12 before; 4 of 12 with the hash and one probe; 1 of 16 with fewer polls; 2 of 48 with further probes.
- **Cost:** One small request for each list of over 300 ms. If a relay alone cannot reach one piece, a router's first list in 10 s takes 1.2 s.
- **Still open:** In those two seeds, the relay had lost all its pieces in some routes, or one router still lacked the split. Choosing among all replicas would be steadier,
  but would keep a dead or slow store as the relay. That was not built.
- **Tests:** `TestWideListsShareTheirReads` passed 36 new seeds, with at most 28 reads a list against its limit of 42. `TestWideListsShareTheirReadsDuringTransfers` still expects the issue. `TestRoutersAgreeOnRelayDespiteStaleLeaders`.
