# A controller that is cut from most stores keeps leading

- **Found by:** A model that did not write the code, cutting single links.
- **Symptom:** With the leader cut from two of three stores, `CREATE TABLE` got 3170 and `REVOKE` 1180, in 2 of 2 runs.
- **Cause:** One store's heartbeat resets `cutDetector`, and `superviseOutboundCalls` counts only the stores that send heartbeats.
- **Fix:** `superviseUnheardStores` hands over to a voter that exchanges requests with more stores.
- **Test:** `TestControllerThatIsCutFromMostStoresHandsOver` in `controller`.
