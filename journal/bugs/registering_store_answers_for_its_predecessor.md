# A registering store answered surveys for the store whose disk it replaced

**Found** by a model that did not write the code, which tried to break the fix of [the duplicate store](refused_duplicate_store_evicts_at_restart.md). No release had it.

**Symptom.** Without a controller leader, a router started from an old catalog copy, and a dropped user logged in.

**Cause.** The handler that returns the nonce answered every survey. A standby counted that as the old store's answer, and so had a read quorum.

**Fix.** It answers only a survey that names no store.

**Test.** `TestRegisteringStoreDoesNotAnswerForItsPredecessor`.
