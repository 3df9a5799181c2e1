# A router that had lost two stores tunneled through the wrong one

- **Found by:** A model that did not write the code, which cut one router off from two of three stores.
- **Symptom:** The second store's partitions gave that router 1213 for the whole cut.
- **Cause:** The first store answered through its [tunnel](one_router_cannot_reach_leader.md), so it was chosen as the relay, and dialed directly.
- **Fix:** A store that has a tunnel is no relay.
- **Test:** `TestRouterThatLosesTwoStoresUsesTheThird` in the simulation failed on 23 of 24 seeds without the fix.
