# LOCK TABLES ... WRITE excluded nobody

**Found by** a model that did not write the code, by updating a row from a second session.

**Symptom.** The update was acknowledged while the lock was held.

**Cause.** No lock is taken. The holder's queries are validated, and it cannot mix reads and writes outside one transaction. That left two wrong
outcomes for it: two holders could interleave their `REPLACE` statements, and a program that guards work outside the database had no exclusion.

**Fix.** `LOCK TABLES ... WRITE` gets error 1235. Dumps cannot do without the statement, so it is accepted after their header, which turns
`foreign_key_checks` or `unique_checks` off. `READ` locks stay: their holder sees one state or gets 1213.

**Second fix.** The accepted locks still blocked nobody, so a parallel dump could be inconsistent. [Real table locks](../table-locks.md) replace the refusal from cluster version 4.

**Tests.** `TestEngine/TableLocks` in `sqlengine`, and `tablelocks_test.go` in `test/clients`.
