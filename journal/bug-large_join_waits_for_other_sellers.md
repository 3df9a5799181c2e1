# A large join gets 1213 beside bulk inserts of other sellers (partly fixed)

**Found** by a model that did not write the code, with a join of one seller's 30,000 orders beside clients that insert 20,000 rows at a time for others.

**Symptom.** With eight such clients on 4 busy CPUs, 2 of 3 joins failed after 10 s, and 16 of 86 inserts failed. Without the join, none of 33 queries did.

**Cause.** Before it sent a row, a query of several tables pinned the whole table groups of all of them. Their commits did not drain within one hold.

**Fix.** The table that drives a join is pinned only in the ranges of its own conditions. In the same run, with the joined table in another group, none of 21 joins or 117 inserts failed.

**What remains.** A table that the join looks up is still pinned with its whole group, because its keys are unknown beforehand, and after 1,000 lookups it is read whole.
A fix needs a planner that carries `seller_id = 1` across the join's equalities.

**Tests.** `TestExtentOfFirstJoinedTableHasOnlyItsSeller` in `sqlengine`; `TestLargeJoinDoesNotWaitForOtherSellers` in `kvclient`, as a known issue.
