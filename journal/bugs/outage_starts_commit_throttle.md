# An outage started the throttle of wide commits

- **Found by:** A model that did not write the code, testing that [throttle](wide_commits_collapse.md) by pausing two of three stores for 2.5 s.
- **Symptom:** For 5 s after the stores had resumed, up to 85 carts got 1213 from the router. A throttled commit could also take two timeouts.
- **Cause:** A commit whose timeout fell into the recovery had slow answers and missing ones, as on congested stores.
- **Fix:** The throttle starts only if a commit that began after such a timeout times out too. A commit waits for its turn for a quarter of its timeout, which is
  no longer extended. The latency of a large commit counts in proportion to its longer timeout.
- **Result:** No refusal after four outages. In the original collapse with four routers, 961 commits succeeded, against 1,278 before this change (one run each).
- **Tests:** `commit_throttle_test.go` in `kvclient`. `TestSecondTimeoutStartsTheThrottle` and the three tests after it each fail if their part of this fix is removed.
