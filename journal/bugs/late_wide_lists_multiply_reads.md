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

- **Not tried:** A relay could tell a router that it is waiting for the pieces, which would spare the second relay.
- **Test:** `TestWideListsShareTheirReadsDuringTransfers` is expected to fail, and did in 11 of 12 seeds.
