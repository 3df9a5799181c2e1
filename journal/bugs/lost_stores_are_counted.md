# Dead and lost stores counted as members

**Found by** a model that did not write the code, by replacing two disks while a controller was down, and by draining beside a dead store.

**Symptom.** DDL never returned although every store ran. A drain, and a higher replication factor, were accepted and could never finish.

**Cause.** The ids of replaced disks counted as silent stores in the quorum of the catalog copies. The two checks counted stores that cannot receive replicas.

**Fix.** A store that saves a copy also counts for the lost ids at its address. A lost disk that returns is then an old disk of that address, of which the quorums tolerate one.
Both checks count only stores that are neither dead, lost nor draining.

**Tests.** `TestReplacedDisksDoNotBlockSchemaChanges` and `TestDeadAndLostStoresAreNoSpares` in `controller`.
