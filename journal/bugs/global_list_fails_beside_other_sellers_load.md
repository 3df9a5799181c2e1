# A list through a global index failed beside a bulk load of another seller

**Found by** a model that did not write the code, with lists of one customer's new orders beside ten clients that insert 30,000 rows at a time into another table of the group.

**Symptom.** Half of the lists failed with 1213 after 11 to 13 s. It was a regression of [the fix that runs such lists on a snapshot](global_list_shows_half_an_update.md).

**Cause.** Each attempt lists new orders of other sellers, so it missed the snapshot of the previous one's. The snapshot then took the whole table group, whose commits did not drain within one hold.

**Fix.** If two attempts read different spans, or one misses its snapshot, the router holds the writes of the last attempt's partitions. It runs the query on the current rows and validates
it with its whole range, so no result depends on the hold. Only after three such holds does the snapshot take table groups.

**Rejected.** A pin that reports only the prepared writes of the query's tables would still hold every partition of the group, and wait for the slowest in each round.

**Cost.** A hold now lasts for the query and its validation. On 4 CPUs of a busy machine, none of 131 lists failed in eight runs of the load above. The longest took 13 s; the median of a run was 2.0 to 6.3 s, and 3.5 s in a
run with the load in another group. That is still several times the 0.4 s of 55885d9, which validates no range. Without bulk loads, in one run of 12 s each, the p50 of lists and the p99 of inserts in ms:

| List | Before | After |
|---|---|---|
| Joined with 1,000 products, 4 clients | 93; 21 | 41; 29 |
| Through a global index, 4 clients | 219; 51 | 86; 33 |
| Joined, 4 sellers, 48 clients | 214; 112 | 101; 167 |

**What remains.** A list still waits for bulk commits in the partitions that it reads: up to 11 s beside inserts of 80,000 rows into its joined table. With a second cluster on the same CPUs, 1 of 9 lists
got 1213 from a read that timed out; such a read under a hold now only ends its attempt. Large joins are [unchanged](large_join_waits_for_other_sellers.md).

**Test.** `TestListWithVaryingLookupsDoesNotWaitForOtherSellers` in `kvclient`.
