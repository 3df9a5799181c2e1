# `check` missed damage to a table file whose blocks are cached

**Found by** a model that did not write the code. It ran `hotsplit check`, overwrote half of a table file with zeros, and ran it again.

**Symptom.** The second run reported 0 problems. After a restart of that store, the same command made it exit with a corruption error.
No answer was wrong, but a `check` before a rolling restart does not show that the copies will be readable after it. 55885d9 does the same.

**Cause.** `computeChecksum` and `inspect` read through Pebble's block cache, so they do not read a cached block from the file.

**Fix.** `check` also has each store verify the block checksums of its live table files, with a paced reader that has no cache. A request opens files for one second and
returns a cursor, so no store is too large for the timeout. No file is pinned: a missing one is skipped if it is no longer live, and reported otherwise.
A mismatch stops the store like any other corruption, and the next start repairs it. A store that is some partition's sole voter only reports it, since its cache may hold the last intact copy.

**Cost.** `check` reads the data twice. `Inspect` has three new fields; stores of older releases ignore them and verify nothing. The reads still pass through the kernel's page cache.

**Tests.** `TestCheckFindsDamageOfCachedBlocks` in `store` flips a bit of a cached block in its file. `TestCheckReportsADeletedTableFile` in `controller` runs the whole check.
