# A list omitted an earlier commit during an upgrade

- **Found by:** CI, once, in `TestRollingUpgradeFromVersion4UnderLoad`.
- **Symptom:** A list that began at second 50.7 of 56.6 showed a write without an earlier one.
- **Cause:** A new router ran version 4's rounds, which omit later inserts, until its own catalog had version 5. That is later than the controller's switch.
  A model test shows the same symptom. Reading and that test found no defect of the switch itself, and the log of the CI run cannot prove which version its list had.
- **Fix:** A list fixes its kind before its first request. A full one without a timestamp is validated as a range, and after two conflicts runs on a snapshot.
- **Rejected:** Timestamps below version 5 wherever the stores are new. Old stores and relays ignore those fields, so every answer would need a marker and a fallback.
- **Cost:** Only until the upgrade has ended. A new router's list takes a third round. Beside steady inserts it runs twice, and then holds the seller's writes for a snapshot.
  [That collapses in a sale with many lists](list_orders_unrelated_writes_by_clocks.md#the-attempt), so the rejected option [was built later](lists_overload_sale_in_upgrade.md).
- **Tests:** `TestListIsSnapshotBelowVersion5`, also with the switch between any rounds. `TestRollingUpgradeUnderLoad` checks the order in every list through a new router.
  Lists through 088bac11's routers keep the defect, and are exempt from that one check.
