# Filtered lists and ordered scans escaped `MAX_STORE_SHARE`

- **Found by:** A model that did not write the code, by reading.
- **Cause:** A relay's view and a shared round evaluate filters for all accounts, and charge none. The test then showed that the first pages of an ordered scan of 2 to 64 partitions had no share either.
- **Fix:** An account with a share reads its filtered lists in pages, and all its pages are marked.
- **Cost:** Such an account's filtered lists share no rounds, and yield to other requests.
- **Test:** `TestFilteredListStaysWithinStoreShare`.
