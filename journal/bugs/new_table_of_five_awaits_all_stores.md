# A table that is created beside two down stores can wait for all five (open)

- **Found by:** A model that did not write the code, which read [the fix that gives such a table five voters](new_table_of_five_acknowledges_on_two.md) and showed both cases on processes.
- **Symptom:** Two of five stores were down, and a third restarted during `CREATE TABLE`. The statement waited, also after one of the two had returned. Older tables served.
  Or the statement ended, a third store crashed, and the two returned. The new table waited for the crashed store, until `store forget`. Nothing was lost.
- **Cause:** A replica that its process cannot prove new must recover. Its own disk, one silent voter and one voter without verified state could have been a quorum of five, so it waits for the silent one.
- **Not fixed:** With three replicas the absent store becomes a learner. With five, that lets two disks acknowledge a write. That loss is worse than this wait, so the five voters stay. No other fix was tried.
- **Test:** `TestNewTableOfFiveReplicasServesWithoutOneStore` is expected to fail.
