# Lists joined with a busy row blocked the seller's inserts

**Found by** a model that did not write the code, with 32 clients that list orders joined with a product whose stock changes, beside six that insert.

**Symptom.** The inserts' p99 was 319 ms, against 27 ms beside plain lists. No released version has this bug.

**Cause.** Since [lists show whole transactions](bug-list_shows_half_a_transaction.md), a starved query committed and locked its list's whole range, where all new orders go.

**Fix.** It commits and locks the listed keys and its other reads, and then checks the omitted writers. Only if that check fails does it use the range.
After a commit the check covers the listed keys too: the commit compares values, and a later transaction may have undone an omitted one's write.
Every attempt saves its cursors, so the attempt under locks has earlier ones. The inserts' p99 was 31 to 42 ms in five runs; 55885d9 had 39 ms.

**Cost.** Up to two more reads after the commit. The joined lists are as slow as in 55885d9 again: about 600 in 8 s, against 1,149 while they held up the writers.

**Tests.** `TestJoinedListDoesNotLockItsRange` and `TestCommittedListShowsNoWriteOfOmittedTransaction` in `kvclient`.
