# Lists joined with a busy row blocked the seller's inserts

**Found by** a model that did not write the code, with 32 clients that list orders joined with a product whose stock changes, beside six that insert.

**Symptom.** The inserts' p99 was 319 ms, against 27 ms beside plain lists. No released version has this bug.

**Cause.** Since [lists show whole transactions](list_shows_half_a_transaction.md), a starved query committed and locked its list's whole range, where all new orders go.

**Fix.** At first it locked only the listed keys, and checked the omitted writers. That check [was unsound](global_list_shows_half_an_update.md), so such a query
now ends on a snapshot, whose holds are bounded. That page has the cost.

**Tests.** `TestJoinedListOfBusyRowsLocksNothing` and `TestCommittedListShowsNoWriteOfOmittedTransaction` in `kvclient`.
