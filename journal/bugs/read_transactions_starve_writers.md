# Transactions that only read starve writers

- **Found by:** A model that did not write the code, running readers in a loop beside one writer, on contended CPUs.
- **Symptom:** Beside four sessions that repeated `BEGIN; SELECT SUM(n) FROM b; COMMIT` over six partitions, 9 of 9 writes of several rows got 1213. Beside eight, so did writes of one key, two of them with 1180. With `READ ONLY`, none of 302 writes failed. 55885d9 does the same.
- **Cause:** Such a commit prepares shared locks in the partitions that it has read, and those of successive readers overlap. A refused write polls and has no position in a queue, so later readers overtake it.
- **Fix:** From cluster version 3 on, a commit that has been blocked for 50 ms reserves its keys at their leaders. These refuse later commits' prepares that read the keys, with `KEY_RESERVED`, before proposing them. Validation is unchanged.
- **Not tried:** Validation without locks would not cover readers that write other rows. A prepare that is delayed rather than refused would keep its locks in other partitions.
- **Result:** Beside 8 or 16 readers on real processes, 22 of 34 writes failed before and 0 of 254 after, the slowest in 225 ms (three loads, three runs of 6 s each, 4 CPUs of a busy machine).
- **Cost:** Two request fields and a failure code. The rows now change, so 9 to 21% of the readers get 1213, up from at most 2.4%. Eight clients that each sum the table and then update two rows committed 43, 63 and 342 transactions before, and 139, 60 and 63 after, which does not rule out a slowdown.
- **What remains:** Read locks of autocommit queries and large searches ignore reservations. A write of over 256 rows in one partition reserves further rows only as they block it.
- **Tests:** `TestOverlappingReadersBesideAWriter` and `TestReservationAdmitsRetryOfAppliedPrepare` in `controller`; `TestKeyReservations` in `store`. The client of the first ran at cluster version 1, and now runs at 3.
