# A relayed list fails after a pause

**Found by** CI, once, in `TestRelayedListResolvesExpiredLocks`. **Open.**

**Symptom.** The list got error 1213 after about 4.5 s. With repeated pauses of the test process of up to 0.4 or 0.8 s, 16 of 594 runs failed; with up to 0.15 s, none of 1,618.

**Cause.** Not found. Most failures took the relay's two timeouts, so the list was probably stuck and not merely slow.

**Test.** The same test expects that timeout as the known issue, and then requires the next list to succeed. Taking it out of the parallel tests was tried first; a reviewer rejected that, because it only hides the bug.
