# A joined write for one seller locked the rows of all sellers

- **Found by:** A model that did not write the code, running marketplace workloads on this release and on 55885d9.
- **Symptom:** `UPDATE products JOIN promotions ... WHERE seller = 1` locked 800 rows for 9 matches, so other sellers' checkouts got 1205. No released version has this bug.
- **Cause:** [An unreleased fix](join_by_key_scans_large_table_and_gets_1197.md) started with the small table whenever the large one had no equality on its partition key, even if a local index or a range narrowed it.
- **Fix:** The large table stays first if its ranges count as at most half of a transaction's keys.
- **Cost:** Such a statement counts those keys when it is compiled. Above that size the lookups still lock the rejected rows, where 55885d9 scanned or gave 1197.
- **Test:** `TestValidation/JoinThroughLocalIndex` in `sqlengine`.
