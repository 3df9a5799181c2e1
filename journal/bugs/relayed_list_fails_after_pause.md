# A relayed list fails after a pause

**Found by** CI, once, in `TestRelayedListResolvesExpiredLocks`. **Open.**

**Symptom.** The list got error 1213 after about 4.5 s. With repeated pauses of the test process of up to 0.4 or 0.8 s, 16 of 594 runs failed; with up to 0.15 s, none of 1,618.

**Cause.** Not found. The relay's view is stuck, not slow: in 18 of 21 failures the next list failed too. In one dump, both lists waited at the relay, its view ran, and the router had resolved the lock.
`passStarvedLists` keeps lists while a piece has a new log, which is the first lead. The model store's logical clock may also be the cause.

**Test.** The same test expects that timeout as the known issue, and then requires success with a new store and relay. Taking it out of the parallel tests was tried first; a reviewer rejected that, because it only hides the bug.
