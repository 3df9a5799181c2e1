# A deposed controller answered with a status that named no leader

- **Found by:** CI, in `TestControllerLeadershipReachesTheMemberWithoutAFault`.
- **Symptom:** `hotsplit status` could show three controllers and no leader, or come from a follower. The test's harness panicked on that once. It passed 550 further runs of the old code, because the window of a transfer takes no simulated time.
- **Cause:** A controller polls its leadership every 20 ms, so its service outlasts its term by up to that long. The status took the leader from the current Raft state, which has none between a step-down and the successor's first message.
- **Fix:** `getStatus` refuses unless the view that it reports shows this member as the leader of the service's term, and the client asks the next controller. The metrics report no leadership then. The harness fails the test instead of panicking.
- **Cost:** None.
- **Test:** `TestDeposedControllerAnswersNoStatus` failed 10 of 10 runs without the fix.
