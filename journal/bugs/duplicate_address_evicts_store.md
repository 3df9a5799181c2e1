# A store with a copied `--advertise` evicted the running store

**Found** by a model that did not write the code, which started a fourth store with another's address.

**Symptom.** The running store became `lost` and stopped voting, nothing could be copied to the new one, and the next crash stopped every partition.

**Cause.** A registration superseded the store at its address without asking that address.

**Fix.** The controller surveys the address first, and refuses the registration if the registered store answers. That was
[not enough](refused_duplicate_store_evicts_at_restart.md).

**Test.** `TestStoreCannotRegisterAtARunningStoresAddress`.
