# Wide lists got 1213 beside a slow store and transfers

- **Found by:** `TestWideListsOutlastSlowPiecesAndTransfers`, in 5 of 30 seeds. With 60 transfers instead of 10, 10 of 12 failed.
- **Causes,** from a trace of each round of the views:
  1. A former leader's writes counted as uncertain from its last answer on, which was 0.9 s. The log now has each write's proposal time, so the bounds are about 1 ms apart.
  2. A view tried only the highest timestamp, and a follower's bounds enclose most. It now first tries the highest outside all bounds.
  3. A router with 20 late lists ran the next ones in its own rounds, which restart at each new leader. Only their rate now keeps lists of over 8 pieces at a router.
  4. Rounds started up to 0.7 s apart while a poll was late. The limit is now 150 ms.
  5. A poll that timed out on its way to a new leader ended the lists, and so did their second timeout. New leaders now renew that, up to 8 s.
- **Failed attempts:** With only 4 and the polls of 5, 11 of 12 seeds with 60 transfers failed. The longer timeout left 6 of 12, together with asking a follower for the new leader of a late piece.
  That did not shorten the gaps, and was dropped. With 1 to 3, none failed, and the longest list took 2.7 to 3.9 s.
- **Cost:** While leaders keep changing, a list can take 8 s to fail, instead of 4 s.
- **Tests:** `TestWideListsOutlastSlowPiecesAndManyTransfers` is strict. Both tests passed 36 new seeds, with longest lists of 3.4 and 4.3 s.
