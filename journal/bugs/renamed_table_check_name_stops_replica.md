# The name of a CHECK differs after RENAME TABLE

- **Found by:** A model that did not write the code, by comparing a MySQL 8.4 replica with the cluster.
- **Symptom:** `DROP CHECK orders_chk_amount` after a rename stopped the replica with 3821.
- **Cause:** MySQL renames every name that starts with `<table>_chk_`, and the cluster only numbered ones.
- **Fix:** The cluster renames them too. The feed drops and adds a constraint if MySQL might give it another name, as in a table with capitals.
- **Failed attempts:** None.
- **Cost:** None. A rename no longer copies the replica's table for its generated names.
- **Tests:** `TestReplicaAppliesStatementsAlike`, `TestReplicaFollowsGeneratedSequences`.
