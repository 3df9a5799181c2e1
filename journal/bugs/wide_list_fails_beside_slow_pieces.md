# Lists of over 32 pieces got 1213 beside a slow store

- **Found by:** A model that did not write the code, reading the changelog.
- **Symptom:** While one store answered after 0.9 s, nearly all such lists failed. 088bac11 answered them from a snapshot, seconds later.
- **Cause:** A list waits for the round in progress, and then for two of its own. Each round also gave up on the slow store after 600 ms and asked it again, so it took 1.5 s.
- **Fix:** A list gets a second timeout unless a round has failed during its first. A piece whose last answer took 600 ms is asked only once in the next round.
- **Failed attempts:** The second timeout alone failed all three seeds. Granting it only after a successful round failed 2 of 50, in which a router's first round took over 1.9 s.
- **Cost:** On slow stores a list can take 4 s to fail, instead of 2 s.
- **Left open, and [reduced later](list_restarts_at_each_new_leader.md):** With ten leader transfers during the 3 s, lists failed in 12 of 12 seeds (`TestWideListsOutlastSlowPiecesAndTransfers`). Letting a relay ask for a snapshot after any lost cursor did not change that.
- **Fixed later:** [The remaining failures beside transfers](wide_list_fails_beside_slow_store_and_transfers.md).
- **Test:** `TestWideListsOutlastSlowPieces`.
