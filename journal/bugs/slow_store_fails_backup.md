# One slow store made every backup fail

**Found by** a model that did not write the code, with a proxy that delayed one store.

**Symptom.** Eight attempts paused all writes for a second each, and failed. With that store stopped, the backup succeeded.

**Cause.** Every store that answered a probe within 2 s had to finish three round trips within the pause.

**Fix.** The first attempt leaves out the stores that are marked slow, and each failed pause also the slowest one. If the rest are no quorum, all take part again.

**Rejected.** A limit on the probe's round trip, which would leave out every store of a distant cluster.

**Test.** `TestBackupOmitsAStoreThatIsTooSlowForThePause` in `controller`.
