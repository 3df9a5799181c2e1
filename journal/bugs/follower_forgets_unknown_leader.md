# A follower that missed a move ignored pre-votes for good

**Found by** a model that did not write the code, by reading the code. The simulation then showed it.

**Symptom.** After its leader failed, a partition with two of three voters running elected nobody.

**Cause.** A replica remembered one sender that its descriptor lacked. The pre-vote of a second one replaced its leader there, so it missed that leader's failure
and went on refusing pre-votes on its behalf.

**Fix.** It remembers one such sender for each store.

**Test.** `TestFollowerThatMissedAMoveTracksTwoUnknownSenders` in the simulation.
