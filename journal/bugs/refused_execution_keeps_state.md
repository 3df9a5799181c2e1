# A refused execution changed later ones

**Found by** a model that did not write the code, running Connector/J against a router whose memory was in use.

**Symptom.** After error 3170, the retry stored its long data twice, and later rows of a batch stored NULL.

**Cause.** The router skipped the whole `COM_STMT_EXECUTE` packet. The client assumes that it has consumed the long data and set the parameter types.

**Fix.** The router keeps the refused packet up to its values, reads the types, and drops the long data. Forgetting the types
instead would fail every later execution of a client that sends them only once.

**Test.** `TestRefusedExecutionSetsTypesAndConsumesLongData` in `mysqlserver`.
