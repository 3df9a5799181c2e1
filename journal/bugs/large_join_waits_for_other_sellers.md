# A large join gets 1213 beside bulk inserts of other sellers

**Found** by a model that did not write the code, with a join of one seller's 30,000 orders beside clients that insert 20,000 rows at a time for others.

**Symptom.** With eight such clients on 4 busy CPUs, 2 of 3 joins failed after 10 s, and 16 of 86 inserts failed. Without the join, none of 33 queries did.

**Cause.** Before it sent a row, a query of several tables pinned the whole table groups of all of them. Their commits did not drain within one hold.

**Fix.** The table that drives a join is pinned only in the ranges of its own conditions. In the same run, with the joined table in another group, none of 21 joins or 117 inserts failed.

**Second fix.** A table that the join looks up was still pinned with its whole group, and after 1,000 lookups read whole. The router now predicts its sellers from the key
constraints of the table that an equality joins it to, and both pins and caches only those. No result depends on the prediction: a lookup of another seller bypasses the cache,
and a read outside the pins starts a new snapshot.

**Rejected.** Deriving `i.seller_id = 1` as a condition at planning time. It is correct only where equality is transitive, so it was limited to one integer, and missed `IN` lists and a `?` bound to a string or a double.

**Result.** The test shows that the pins leave out other sellers. A run beside 8 or 16 inserting clients on 4 saturated CPUs showed no difference: no join failed before (27) or after (27),
and the longest took 12.0 s and 10.9 s.

**Third fix.** The prediction follows a column through derived tables, unless the statement has a set operation. A global index that starts with the seller, such as
`UNIQUE (seller_id, sku)`, adds only that seller's entries. Before, another model saw 6 of 12 such joins get 1213 beside bulk inserts; that run was not repeated.

A seller that only the rows of a subquery name can be any, so that snapshot has the table group. From cluster version 4, a barrier replaces the wait for its commits after one hold.

**Tests.** In `sqlengine`: `TestExtentOfFirstJoinedTableHasOnlyItsSeller`, `TestJoinCacheOfPredictedSellersHasEveryMatch`, and `TestLargeJoinDoesNotWaitForOtherSellers`.
