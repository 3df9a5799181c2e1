# An ALTER TABLE corrupted a replica's index of a virtual column

- **Found by:** The project's own known issues.
- **Symptom:** After an `ALTER TABLE` in another zone than the writers', a MySQL replica stopped or crashed.
- **Cause:** It rebuilt the index in the statement's zone, and then looked for entries in the zones of their rows.
- **Fix:** The feed [replaces that index](../replica-time-zones.md#indexes-of-virtual-columns) first.
- **Cost:** Queries of that column on the replica then scan. One case of `TestReplicaAppliesStatementsAlike` now drops its index before the definitions are compared.
- **Test:** `TestReplicaAltersTableWithIndexedVirtualColumnInAnotherZone`.
