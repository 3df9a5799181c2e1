# A move to a slow store flooded the event log

**Found by** a model that did not write the code, by moving a partition to a starved store.

**Symptom.** One statement logged 6,000 leadership transfers, none of which happened.

**Cause.** A leader ends a move without the transfer if the target is slow. The manual job saw its goal unmet, and repeated the operator at once.

**Fix.** The job fails if its target has reported itself slow. Until that report arrives, a repeated transfer counts as a failure, with the usual pauses and limit of eight.

**Test.** `TestManualMoveToASlowStoreFails` in the simulation.
