# A range of sellers beside a long list of keys gets 3170

- **Found by:** A model that did not write the code, comparing large queries with 55885d9 on a router with 256 MiB.
- **Symptom:** `seller BETWEEN 1 AND 30 AND sku IN (...)` with 20,000 keys of 36 characters gets 3170. 55885d9 answered it. Integer keys, and `seller IN (...)` with those 30 values, are answered by both.
- **Cause:** The planner expands a small range of sellers for each key, up to 100,000 key ranges. Those are [now charged](bug-compilation_ignores_memory_and_kill.md) with their keys. The remaining keys keep the whole range, so here the expansion saves no read.
- **Open:** No fix was tried. Expanding all keys or none would turn lookups in a local index into scans of all sellers, for lists just above that limit.
- **Test:** `TestSellerRangeBesideLongKeyList` in `sqlengine`, as a known issue.
