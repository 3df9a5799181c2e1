# `restore` and DDL reported a missing leader while the leader waited for catalog copies

**Found by** a model that did not write the code, which read the [leader timeout](changes_wait_without_leader.md), then stopped one of three controllers and paused most stores.

**Symptom.** `restore` failed after 15 s with "no controller has answered as the leader", while `status` worked. Ten concurrent DDL and account statements got that
text after 30 s. The error that names the remedy, due after 20 s, reached none of them, also before the leader timeout existed.

**Cause.** The client counted the leader's retry reason as no answer. And the leader often gave none: a copy to a paused store takes 3 s to fail,
so attempts timed out in the queue for the copier's lock.

**Fix.** An attempt waits for a copy for at most 2 s, including the lock, and then answers with `ErrCatalogNotCopied`, or with the final error once copies have failed for 20 s.
The client restarts its leader timeout on that reason, and stays with that controller. The text is that of older controllers, so the protocol is unchanged.
The condition for acknowledging a change is unchanged too. A reply that names its sender as the leader would not do as the signal, because a controller that never finishes starting sends it.

**Cost.** Concurrent statements used to outlast a longer pause by accident, and now get 1180 with the remedy: ten of them after 23 s, in one run with real processes.
The 20 s start at the first failed copy. A copy that needs over 2 s is completed by the background copier, which was not measured.

**Tests.** `TestChangesOutlastTheLeaderTimeoutWhileCatalogCopiesWait` and `TestConcurrentChangesReportCatalogCopiesThatTimeOut` in `controller`.
