# Two collectors took the lease from each other beside a slow archive

- **Found by:** A model that did not write the code, which delayed each PUT by 3 s.
- **Symptom:** No segment was published for 90 s, without an error.
- **Cause:** Nothing renewed the lease of 2 s during a request to the archive.
- **Fix:** The collector renews it for up to 4 s of one step. That limit doubles each time it is reached.
- **Rejected:** Renewing without a limit, because a hung mount would then keep the standby out for good.
- **Cost:** A standby replaces a collector whose archive hangs after 6 s or more, instead of 2 s.
- **Test:** `TestCollectorKeepsItsLeaseBesideASlowArchive` in `internal/tool/simulation`.
