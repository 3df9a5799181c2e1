# The simulated operator ran forget too readily

- **Found by:** A model that did not write the code, reading the history of the tests.
- **Cause:** Since 244b43c, one waiting partition that looked like a documented case let the operator forget a store for all of them. A snapshot of any
  partition excused every partition of its store, a learner counted as a move, and two lost voters sufficed without two restarts.
- **Fix:** Each waiting partition must be in a documented case itself: it was received by snapshot after a restart, a voter is joining it,
  or two of its voters are lost and two have restarted.
- **Test:** `TestRandomFaults`, and the other simulations that end with `forgetLostDisksIfBlocked`.
