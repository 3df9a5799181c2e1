# A bad sector in the log or the MANIFEST stopped a store at every start

**Found by** a model that did not write the code, by reading. A test with injected errors reproduced it.

**Symptom.** Each start exited with `input/output error`, while a flipped bit at the same offset was repaired.

**Cause.** Only a table file's `EIO` counted as damage.

**Fix.** A start treats it like a corruption if it repeats, in at most a tenth of the file or in one block, and most table files are readable.

**Rejected.** Accepting any `EIO`: stores that share a failing volume would all set their logs aside, which loses writes.

**Tests.** `TestBadSectorInTheLogOrTheManifestIsRepaired` and `TestUnreadableLogIsNotSetAside` in `store`.
