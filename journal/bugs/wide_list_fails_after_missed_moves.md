# A router that had missed all moves failed its wide lists for 7 s

- **Found by:** The author of [relays for wide lists](../wide-lists.md), in one simulated run.
- **Cause:** Only requests to partitions refreshed routes, and a wide list sends none. Its relays were the old stores, which dropped its packets.
- **Fix:** If the second relay is silent or slow too, the router refreshes the seller's routes, within its budget for that. It sends newer ones to that relay, or starts again at another.
- **Failed attempts:** Only starting again failed 1 of 16 seeds, in which a live relay had got the old routes. Starting again without a probe delayed lists by 0.2 s after a zone's loss.
- **Test:** `TestWideListsOutlastMissedMoves` allows 2 s, and passed 28 seeds.
