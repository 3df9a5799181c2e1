# Wide ranges still multiplied with prepared writes

**Found** by a model that did not write the code, which tried to break the fix of [range locks](bug-range_locks_stall_apply.md).

**Symptom.** 3,000 scans of a small table, committed beside a prepared insert for 100,000 sellers, stopped their table group for 8 to 11 s. At 55885d9 it was 2 s.

**Cause.** That fix searched for the bounds under each hash vector, which costs more than a step if a vector has one write.

**Fix.** It steps unless a vector has many writes. And a request finds out once, for all ranges with one span and table, whether a large fragment writes there at all.

**Not covered.** Many wide ranges of the table that the fragment writes still cost their product.

**Test.** `TestWideRangesOfAnotherTableDoNotMultiplyWithWrites`.
