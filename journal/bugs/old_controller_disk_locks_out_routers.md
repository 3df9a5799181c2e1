# An old disk of a sole controller locked new routers out

**Found by** a model that did not write the code, by restoring a copy of the controller's directory from before a `DROP USER`.

**Symptom.** A restarted router got error 1213 for every row request.

**Cause.** The stores' [minimum accounts version](revoked_access_continues.md) never falls, and the controller served a lower one.

**Fix.** A starting sole controller asks every store for a newer catalog copy. It takes the accounts from the newest, raises its catalog
version above that copy's, and logs an error. Accounts that a statement has changed since the start are kept, with a raised version.

**Rejected.** Stopping the controller leaves no way back into service. Taking the whole catalog would describe tables whose partitions and ids
the controller's other records lack.

**Test.** `TestRolledBackSoleControllerTakesAccountsFromStores`.
