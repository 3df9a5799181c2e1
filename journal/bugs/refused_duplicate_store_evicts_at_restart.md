# A refused duplicate store evicted the real one at its next restart

**Found** by a model that did not write the code, which let a service manager restart the store that [was refused](duplicate_address_evicts_store.md).

**Cause.** The controller took the silence of the registered store as proof that the new one had its address.

**Fix.** A registering store answers surveys with its nonce. It takes another store's address only if the controller gets that nonce there; otherwise it
waits and logs why. Stores of earlier releases cannot answer, and keep the weaker check.

**Test.** `TestStoreCannotRegisterAtARunningStoresAddress`.
