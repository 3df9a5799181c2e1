# Shared increments set an assigned constant back

- **Found by:** A model that did not write the code, reading the documented differences from MySQL.
- **Symptom:** Two transactions run `SET quantity = quantity - 1, sold_at = NOW(6)` on one row, and commit in the opposite order. The earlier time remains. In MySQL the second statement waits.
- **Cause:** Increments shared their lock whatever constants they assigned.
- **Fix:** An increment waits for a holder that assigns another constant to one of its columns. The values of `ON UPDATE` columns are exempt, because they [never go back](shared_increment_reverses_update_time.md).
- **Rejected by reasoning:** An exclusive lock for every constant, which would also serialize checkouts that assign `NOW()` within one second, or one state.
- **Cost:** Not measured. Checkouts that assign `NOW(6)` now hold a hot row one at a time; their commits already did. A router of 088bac11 does not mark `ON UPDATE` values, so its increments wait for different ones during an upgrade.
- **Test:** `TestIncrementsWithDifferentConstantsKeepTheirOrder` replaces `TestSharedIncrementStoresAllItsConstants`, which required the second statement not to wait.
