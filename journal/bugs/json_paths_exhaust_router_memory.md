# Cached JSON paths exhausted a router's memory

- **Found by:** A model that did not write the code, by reading which allocations outlive their charge.
- **Symptom:** 80 calls with one path of 1 MB took a router with `--memory 512MiB` above 1,536 MiB.
- **Cause:** Each call kept its parsed path for the life of the plan, uncharged.
- **Fix:** Only paths of at most 128 bytes and 8 steps are kept.
- **Cost:** A longer constant path is parsed for each row.
- **Test:** `TestPlanKeepsNoLongJSONPath`.
