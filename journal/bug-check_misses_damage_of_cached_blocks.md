# `check` misses damage to a table file whose blocks are cached (open)

**Found by** a model that did not write the code. It ran `hotsplit check`, overwrote half of a table file with zeros, and ran it again.

**Symptom.** The second run reported 0 problems. After a restart of that store, the same command made it exit with a corruption error.
No answer was wrong, but a `check` before a rolling restart does not show that the copies will be readable after it. 55885d9 does the same.

**Cause.** `computeChecksum` and `inspect` read through Pebble's block cache, so they do not read a cached block from the file.

**The fix would be** that `inspect` verifies the block checksums of all live table files with a reader that has no cache, and treats a mismatch like any other corruption.
It must keep those files from deletion by compactions, pace its reads, and report progress, since a large store needs longer than the one minute of `inspectTimeout`.

**Test.** `TestCheckFindsDamageOfCachedBlocks` is expected to fail. It flips a bit of a cached block in its file, and calls both functions.
