# Queued increments with different constants shared their lock

- **Found by:** A model that did not write the code, reading `grantGroup` after [the first fix](increments_reorder_constants.md).
- **Symptom:** Two transactions with different constants waited for a third. When that committed, both got the lock, and the earlier statement's constant could remain.
- **Cause:** Each waiter was compared with the holders before any of the group had become one.
- **Fix:** An increment is compared again when its turn in the group comes.
- **Cost:** This made the first fix take effect on a hot row, so [its cost](increments_reorder_constants.md) applies.
- **Test:** `TestScripts`, with `testdata/constants.txt`.
