# A query under WITH CONSISTENT SNAPSHOT used a write that was derived from an outdated row

- **Found by:** A model that did not write the code, reading the [check of written rows](snapshot_query_shows_half_a_transfer.md) and trying it beyond 10,000 locks and with a paused router.
- **Symptom:** A query of a global index returned a row twice, or half of a transfer. So did a query of a row whose key the transaction had changed. 12 of 12 times, also at 55885d9. `COMMIT` always got 1213.
  The fix's own test found the same after an `INSERT ... SELECT` of a range, without any fault.
- **Cause:** The query validated only the stored row at the key of the write that it used. A write can derive from any other row or range.
- **Rejected:** Tracking the sources of each write, or of each table's writes. Values also pass through variables and the client. It was not built.
- **Fix:** Once a query has used a write, every row check, range check and inserted key of the transaction enters the set that each query validates. Before that, the checks of unwritten keys do.
- **Result:** Beside random transfers, 0 of 3,558 returned sums were wrong, against 803 of 5,499 before. With transfers of one constant amount, which can revert each other unnoticed as documented, 3 of 669 were.
  561 random transactions without a concurrent writer returned the same as after `BEGIN`.
- **Cost:** A transaction whose `COMMIT` would fail gets 1213 earlier. After it has used a write, the ranges that its queries scan are validated twice.
  After 20,000 inserts, a point query of another table took about 18 ms. In single runs on shared CPUs, 4,000 distinct scans took 22.2 s instead of 7.7, and 4,000 pairs of an insert and a query 17.1 s instead of 4.3.
  A query also gets 1213 if an earlier write found no row and another session has inserted one since, unless that row [gave error 1062](snapshot_query_retains_outdated_scan.md).
- **Test:** `consistent_snapshot_derived_writes.txt` in `test/rowlocks/testdata/hotsplit`.
