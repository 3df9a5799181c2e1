# One large DELETE stalled the feed

**Found by** a model that did not write the code, by reading the collector and deleting 40 rows of 1 MB.

**Symptom.** The whole feed stood still for about 20 s.

**Cause.** The commit exceeded a segment. The collector divided its interval by four until that was one nanosecond, discarding 32 MiB each time, and then needed as many doublings to recover.

**Fix.** An interval's largest commit does not count against the limit, so it is read once. An interval that is still too large is cut at a timestamp of the commits that were read.

**Test.** `TestFeedReadsALargeCommitOnce` in `simulation` counts the bytes that the collector receives.
