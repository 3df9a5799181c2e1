# Dropped tables blocked all DDL

- **Found by:** A model that did not write the code, by reading the code and scripting the case on real processes.
- **Symptom:** After 1,024 drops beside an open snapshot, or within `--history-retention`, all DDL and `REVOKE` hung.
- **Cause:** A drop kept its job slot while its partitions were retained. The setting's lease counted as a reader, and so did a snapshot older than the table.
- **Fix:** Only unfinished work takes a slot, and drops and changes of accounts need none, so the saved jobs of an earlier release block nothing either. Stores report only readers' leases, with their lowest and highest timestamp. A group is retained if that range meets its lifetime, and never if it was temporary. One loop asks each store once a second for all retained groups.
- **Cost:** Nothing bounds the dropped tables that an open snapshot can read, except that they existed at its start. Beside an old snapshot and newer ones, a later table is retained too.
- **Tests:** `retainedgroups_test.go` of the controller.
