# A feed import by a unique key got 1197

- **Found by:** A model that did not write the code, running marketplace workloads on this release and on 55885d9.
- **Symptom:** A join of 80,000 rows to 105,000 by `UNIQUE (seller, sku)` ran for 80 s and passed the limit of 16 MiB. 55885d9 took 2 s.
- **Cause:** [Sparing joins by a whole key](join_of_4500_rows_scans_inner_table.md) included secondary unique keys, whose lookups are not batched and record two keys each.
- **Fix:** Only the primary key is spared.
- **Test:** `TestJoinNearLimitOfScannedKeys` in `test/clients`.
