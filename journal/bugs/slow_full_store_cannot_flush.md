# A full store with little CPU time could not flush, and never freed its disk

**Found by** a model that did not write the code, by rerunning the reproduction of [an earlier bug](store_cannot_start_on_full_disk.md) on a loaded machine.

**Symptom.** 60 s after its last replica left, a store had no free byte, 89 MiB of tables and 64 MiB of log. That run kept no logs.

**Reproduction.** Three stores have `--memory 256MiB`, and one has 100 MiB free. A client inserts 250 MiB, and a fourth store is added.

| Load | Stuck before | Stuck after |
|---|---|---|
| Six clusters on four or six CPUs; in half of the runs the store was paused for 40 or 60 MiB of writes | 0 of 18 | Not run |
| The full stores of six clusters share one CPU with 12 busy loops | 4 of 6 | 0 of 12 |

All four goroutine dumps showed a flush and a compaction in progress. The destroyer waited for the flush in three, and in a write stall in one.
These stores kept 102 to 111 MiB of log, which is more than in the first report.

**Causes.**

1. `diskSpace` counted a row once, although the log keeps it until a table file has it too. The floor covered one memtable. With slow
   flushes, the follower admitted rows until the pending flush no longer fit. Both deletion and log truncation need that flush.
2. Pebble repeats a failed compaction at once, and `fullDiskFS` delayed the failure by 500 ms while the output files still existed.
   So a compaction that did not fit occupied the free space most of the time, and flushes that would fit failed too.

**Fix.**

1. A full store subtracts the entries of its log from the free space, both to admit rows and to decide that it is exhausted.
   The admission of rows that a quorum needs is unchanged.
2. `compactionGate` fails compactions from a failed flush until a flush succeeds, and for 2.5 s after a compaction found no space.
   The reclaimer repeats a compaction that the gate has failed.

The two changes were measured only together.

**Rejected.** No compactions below the floor: a full store stays there and flushes every 2 s, so level 0 would grow until writes stall.

**Cost.** A full follower whose flushes lag falls behind earlier, and writes that need it get 1021 earlier.

**Leads, from reading only.** Pebble flushes up to four memtables at once, and the ballast covers about two, so another program that fills the disk
during such a backlog may block the flush. A compaction of level 0 that never fits may let that level grow until writes stall. Freeing space would end both.

**Tests.** `TestAdmittedRowsLeaveTheSpaceForTheirFlush` and `TestFailingCompactionDoesNotStarveFlush` in `store`.
