# A forget during an upgrade let a stale voter lead

**Found by** a model that did not write the code, in a random rolling upgrade with cuts.

**Symptom.** With one stale store on an earlier release, `store forget` hid acknowledged updates and left the partitions without a leader for good.

**Cause.** The [check before a replica answers for a forgotten voter](stale_voter_leads_after_forget.md) runs in the store, and the controller also told old stores whom it had forgotten.

**Fix.** A store gets that list only once it is upgraded, which covers `remove` and `--force` too. Refusing every forget beside an old store was rejected:
an old store that is down may return, and the directory does not show which stale replicas it has. `forget` is refused only if an old store would have to take
over the votes, and `controller forget` while a running controller is old.

**Cost.** An old store that restarts still waits for a forgotten peer, until it is upgraded.

**Tests.** `TestStoreOfAnEarlierReleaseLearnsOfNoForgottenStore` in `controller`; `TestForgetWaitsForTheUpgradeOfTheSurvivors` in `test/compatibility`.
