# Wide ranges still multiplied with prepared writes

**Found** by a model that did not write the code, which tried to break the fix of [range locks](range_locks_stall_apply.md).

**Symptom.** 3,000 scans of a small table, committed beside a prepared insert for 100,000 sellers, stopped their table group for 8 to 11 s. At 55885d9 it was 2 s.

**Cause.** That fix searched for the bounds under each hash vector, which costs more than a step if a vector has one write.

**Fix.** It steps unless a vector has many writes. And a request finds out once, for all ranges with one span and table, whether a large fragment writes there at all.

Ranges of the table that the fragment writes still cost their product: 3 of 4 such readers got 1213. The first of them now sorts the fragment's keys without their
hash vectors, and each range is one binary search in those. All 4 committed within 0.7 s (one run each).

**Cost.** One sort, and 24 bytes for each write until the fragment is resolved.

**Test.** `TestWideRangesDoNotMultiplyWithWrites`.
