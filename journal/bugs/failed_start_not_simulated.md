# No simulation failed a start between the log and the marker

- **Found by:** A model that did not write the code, reading [restart-marker.md](../restart-marker.md).
- **Cause:** Seed 9104537 took other faults after its bug was fixed, which left only unit tests.
- **Fix:** With a peer down, a scenario fails each sync of a start in turn, up to the comparison with the marker, and requires a write after each restart.
- **Test:** `TestControllerSurvivesFailedStartsWhileAPeerIsDown` and `TestStoreSurvivesFailedStartsWhileAPeerIsDown`. Both fail if the marker ignores its pending incarnation.
