# Leaderships rotated while every store needed tunnels

- **Found by:** A model that did not write the code, testing the [handover behind tunnels](tunnels_hide_unreachable_store.md) with three routers that each reached one store.
- **Symptom:** The leaderships changed about once a second for as long as the cut lasted.
- **Cause:** A store that served through tunnels counted as unreachable, and such a store hands over to any voter, also an equally slow one.
- **Fix:** Only a store without any request is unreachable.
- **Test:** `TestStoreThatServesThroughTunnelsIsNotUnreachable` in `slowness`.
