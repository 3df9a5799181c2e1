# Each new leader of a piece restarted a seller's lists

- **Found by:** The runs on 48 stores, and the simulations that followed them.
- **Symptom:** While a hot seller's pieces changed leaders faster than the slowest one answered, its lists took over 2 s. Beside a store that answered after 0.9 s, those of over 32 pieces got 1213 (`wide_list_fails_beside_slow_store_and_transfers`).
- **Cause:** A new leader has no log of changes, and a list needed two successive rounds with the same log on every piece.
- **Fix:** A [view](../list-views.md) reads only that piece again, and asks the former leader for the writes in between. A list that loses a cursor in a group moves to a view.
- **Failed attempt:** Without the former leader's writes, 1 of 12 seeds still failed.
- **Cost:** The memory of the views. Beside the slow store a list still takes up to 3.1 s.
- **Tests:** `TestListsAreTimelyDuringWavesOfTransfers` and `TestWideListsOutlastSlowPiecesAndTransfers`, which were expected to fail; `TestViewsDuringTransfers`.
