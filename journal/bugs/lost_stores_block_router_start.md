# Lost stores kept a router from starting without a controller leader

**Found** by a model that did not write the code, which tried to break the fix of [counted lost stores](lost_stores_are_counted.md).

**Symptom.** After three disks had been replaced, a router refused clients with 3168 although all three stores and two controllers ran.

**Cause.** Only the write quorum of the catalog copies counted a store for the lost ids at its address.

**Fix.** The read quorum does too. Both then count addresses, and still share one.

**Test.** `TestRouterStartsWithoutALeaderAfterDisksWereReplaced`.
