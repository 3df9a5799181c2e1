# A store that no router reached could keep leading

- **Found by:** The fault `cut-store-routers` of `TestAllFaults`, once, on a busy machine. The routers' logs showed a tunnel 1.5 s into the cut, and the store still led after two minutes.
- **Cause:** The handover raced with the [tunnels](one_router_cannot_reach_leader.md). Once these carried the requests, the store saw nothing missing. Why it had not handed over by then was not established.
- **Fix:** A relay reports each request that it copies as a redirect that no direct request followed. So the rule is the same with and without tunnels: a store hands over if two thirds of its requests cannot reach it.
- **Test:** `TestStoreThatOnlyTunnelsReachHandsOver` in the simulation cuts the routers off one after the other. It failed on 6 of 6 seeds without the fix.
