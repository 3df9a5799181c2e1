# A READ COMMITTED scan missed its transaction's decrement

**Found by** a model that did not write the code, by reading the fix for [reads by key](read_committed_stale_after_own_decrement.md), and trying a scan.

**Symptom.** Another client's increment made a decremented row match the scan's filter. The scan returned it without the decrement.

**Cause.** `excludeIncrement` judged the row as it was at lock time, and left the rest to a check at `COMMIT`.

**Fix.** An unvalidated scan keeps the shared lock only if no increment can assign the columns that exclude the row.

**Cost.** Other such scans take the exclusive lock.

**Test.** `decrement_readcommitted_scan.txt` in `test/rowlocks`.
