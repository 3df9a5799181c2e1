# Retried inserts used up ids through the margin above explicit values

- **Found by:** A model that did not write the code, retrying inserts with their ids through a router that had imported 100,000 rows. Each retry used 25,000 ids.
- **Cause:** Every controller call added a quarter of all explicit values since the router last generated one.
- **Fix:** The margin is at most 32 ids for each explicit value since the previous call. Resetting the count at a revocation would instead make a bulk load beside generated ids revoke blocks for every batch.
- **Cost:** An ascending load whose ids are over 32 apart makes a controller call for each statement.
- **Test:** `TestEngine/RetriesAfterImportKeepValuesSmall` in `internal/sql/sqlengine`.
