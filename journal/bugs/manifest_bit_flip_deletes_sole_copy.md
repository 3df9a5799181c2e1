# A flipped bit in a MANIFEST made the start delete undamaged table files

**Found by** a model that did not write the code, by reading Pebble's recovery and flipping a bit on a store with replication factor 1.

**Symptom.** The store deleted all its table files and reported itself ready. Putting the MANIFEST back no longer helped.

**Cause.** Pebble takes any invalid record for the end of the MANIFEST, and a writable open deletes the files that the earlier records do not name.

**Fix.** The store first opens the tables read-only. An invalid record that another one follows is damage, and so is a log that starts after
its partition's tables end, since a log is truncated only after a flush. An empty file, `sole-voter`, tells a start that cannot read the
tables whether peers can replace them.

**Cost.** Each start reads the MANIFEST three times.

**Tests.** `TestDamagedSoleCopyKeepsItsFiles` and `FuzzManifestIsDamagedUnlessTorn` in `store`.
