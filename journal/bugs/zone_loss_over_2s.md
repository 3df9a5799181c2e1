# Writes fail after a zone's loss on noisy hosts

**Found by** a model that did not write the code, with a script that pauses processes and delays their links.

**Symptom.** With round trips of 60 ms and slow disks, a few writes got error 1180 up to 2.5 s after the loss.

**Cause.** 0.8 s of silence, a pre-vote that the other follower could drop, and a router's pause of 200 ms between polls left too little of 1.9 s for the election and the write.

**Fix.** See [the decision](../election-waits.md): requests wait at a follower, a zone's silence counts after 500 ms, and an early pre-vote is granted.

**Test.** `TestSparseRoutersDoNotPollDuringLossOfZone` and `TestOnlyTheSilenceOfSeveralStoresEndsLeadershipsEarly` in the simulation.
