# A timeout counted as the absence of readers

- **Found by:** A model that did not write the code, by reading.
- **Symptom:** A controller that did not reach the stores within 500 ms deleted a dropped table under an open snapshot, whose reads then failed.
- **Cause:** `mayHaveReaders` ignored errors.
- **Fix:** A group is deleted once a quorum of each partition has answered, or that partition is lost.
- **Tests:** `TestUnansweredLeasePollRetainsDroppedTable`.
