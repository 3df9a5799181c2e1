# One full store gave 1021 although the other voters had space

- **Found by:** A model that did not write the code, which filled one of five disks under load and checked its record of requests.
- **Symptom:** Four or five statements got 1021, which drivers do not retry. They were not applied.
- **Cause:** A full leader refused writes for good at once, but handed over only at its next heartbeat. Two earlier fixes had changed only the importer and the restore.
- **Fix:** While a live voter has space, it answers as an overloaded store does, and the router retries.
- **Cost:** If that voter stays too far behind to lead, the error is 1213 after the request's timeout.
- **Test:** `TestFullLeaderRefusesNoWriteForGoodBeforeItsHandover`.
