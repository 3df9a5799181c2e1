# JSON sort and hash keys were not charged

- **Found by:** A model that did not write the code, running 32 concurrent statements on a router with 256 MiB. `ORDER BY` on large documents took it to 505 MiB.
- **Cause:** Each comparison parses two documents, and a sort's comparison cannot return an error.
- **Fix:** Before a JSON value is sorted or hashed, the statement reserves two trees of the largest such value, until it ends.
- **Cost:** One more scan of each JSON key for separators. Not measured.
- **Test:** `TestStatementsStayWithinLimits/memory` in `sqlengine`, with sorts, windows, `SKIP LOCKED`, `DISTINCT`, groups and joins.
