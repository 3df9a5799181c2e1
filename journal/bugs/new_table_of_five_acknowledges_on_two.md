# A table that was created while two of five stores were down lost writes to two old disks

- **Found by:** A model that did not write the code, which read [the fix for existing partitions](demotions_weaken_five_replicas.md) and showed this case on processes.
- **Symptom:** Two stores acknowledged an `UPDATE` of the new table. After both started from old disks, it was gone. With zones of 2, 2 and 1 stores, one zone had two of the table's three voters.
- **Cause:** `PlaceGroup` used only running stores, so each partition had three voters and a quorum of two.
- **Fix:** With five replicas and three usable stores, down ones become the other voters, and get a snapshot when they return.
- **Cost:** The new table needs all three running stores, like the existing ones. After a third failure it can [wait for all five](new_table_of_five_awaits_all_stores.md).
- **What remains:** Stores that are full, lost or draining get no voter. [Guarantees](../../docs/guarantees.md#1-an-acknowledged-write-is-saved) lists the cases with three voters.
- **Test:** `TestNewGroupBesideTwoDownStoresHasFiveVoters`. The case now passes on processes.
