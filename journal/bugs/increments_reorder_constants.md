# Shared increments set an assigned constant back

- **Found by:** A model that did not write the code, reading the documented differences from MySQL.
- **Symptom:** Two transactions run `SET quantity = quantity - 1, sold_at = NOW(6)` on one row, and commit in the opposite order. The earlier time remains. In MySQL the second statement waits.
- **Cause:** Increments shared their lock whatever constants they assigned.
- **Fix:** An increment waits for a holder that assigns another constant to one of its columns. The values of `ON UPDATE` columns are exempt, because they [never go back](shared_increment_reverses_update_time.md).
- **Rejected by reasoning:** An exclusive lock for every constant, which would also serialize checkouts that assign `NOW()` within one second, or one state.
- **Cost:** Checkouts that assign `NOW(6)` now hold a hot row one at a time. In one run each of 3 s, with 24 clients that pause 5 ms before `COMMIT`, they fell from 980 to 130 a second.
  Carts of two such items in random order fell from 140 to 60 a second, and 155 deadlocked instead of none. Checkouts with `NOW()`, an `ON UPDATE` column or no constant varied only within the noise of the shared machine.
  [That cost is gone](now_serializes_checkouts.md) for `NOW()` in UTC.
- **Test:** `TestIncrementsWithDifferentConstantsKeepTheirOrder` replaces `TestSharedIncrementStoresAllItsConstants`, which required the second statement not to wait.
