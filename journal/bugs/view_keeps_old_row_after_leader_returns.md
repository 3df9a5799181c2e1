# A list showed an old or deleted row after a piece's leadership returned

- **Found by:** A model that did not write the code. It read the order that a [view](../list-views.md) assumes, and then checked lists against the writers' histories on real processes, with leader transfers and pauses of 20 to 120 ms.
- **Symptom:** Lists that began after an acknowledged `UPDATE` or `DELETE` showed the previous row, for up to seconds. 140 of 7,864 lists were wrong in 85 transfers and returns. Views were in no release.
- **Cause:** A view's cursor stays valid if a piece's leadership leaves a store and returns between two polls. As a late follower, that store bounds a write by its own apply, and the row's next write,
  a two-phase commit, by the primary's earlier timestamp. The view applied them by timestamp, so the older version replaced the newer one. The writes that a former leader reports can have that order too.
- **Fix:** A change is applied no later than the next change of its row. The same run then had no wrong list of 7,867. Groups already treat such a row as ambiguous.
- **Cost:** One map operation for each queued change when a view advances. It was not measured.
- **Test:** `TestViewAppliesChangesOfOneRowInLogOrder`.
