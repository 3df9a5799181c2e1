# An old router served a dropped user after the revocation was confirmed

- **Found by:** A model that did not write the code, which cut an old router and one store off from the controllers at the end of an upgrade.
- **Symptom:** 10 s after `DROP USER` had succeeded at cluster version 3, the user updated rows through that router.
- **Cause:** An old router reports no accounts version, so only a store's cluster version refused it, and a store learns that from its heartbeats alone.
- **Fix:** A store that knows of a revocation refuses the row requests of any earlier release. It learns of that from the controller's survey or from a peer's Raft messages.
- **Test:** `TestClientWithoutGreetingIsRefusedAfterARevocation` in `transport`.
