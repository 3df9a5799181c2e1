# One refused explicit id stopped all generated ids

- **Found by:** A model that did not write the code, inserting an explicit id with all controllers down. Every later insert on that router got 1213.
- **Cause:** The router discarded its block before the controller call that then failed, and held the block's lock during the call.
- **Fix:** The block is skipped only once the value is accepted, and the call runs without the lock.
- **Test:** `TestEngine/RefusedExplicitValueKeepsBlock` in `internal/sql/sqlengine`.
