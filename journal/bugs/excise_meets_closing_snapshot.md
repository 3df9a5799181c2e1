# A store panics when it deletes a replica whose view is being closed

**Found** by the simulation (`TestSlowSplitMeetsRemovalOfItsChild`, seed 2), after an unrelated change of the handshake had shifted
its schedule. It was not seen on processes.

**Symptom.** `panic: unexpected excise of an EventuallyFileOnlySnapshot's bounds` in `destroyer.releaseSpans`. No data is lost.

**Cause.** Pebble 2.1.7's `EventuallyFileOnlySnapshot.Close` marks the snapshot as closed, and only then takes the database's
mutex. A flush in between skips the snapshot instead of making it file-only. An excise of its span then finds it in the list and panics.
The size recount after a split had begun its `Close` and got no CPU for the length of a flush. Prints around the call showed that.

**Wrong guess.** That a view was opened during the excise. Prints showed none.

**Fix.** `exciseGuard`: an excise starts only when no `Close` is running, and a `Close` during an excise is deferred until its end.
Neither waits for the other's disk writes.

**Test.** `TestViewIsNotClosedDuringAnExcise` pins the deferral. The interleaving itself needs a pause inside Pebble, which no test can force;
the seed no longer replays it.
