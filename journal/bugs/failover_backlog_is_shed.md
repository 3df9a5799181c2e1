# Routers refuse the backlog of a failover

**Found by** a model that did not write the code, in a sale on 51 stores that lost a zone.

**Symptom.** Leaders were back after 1.2 s, but routers answered 224,000 attempts with error 1213, and reads took up to 3 s.

**Cause.** The backlog saturated one machine for half a second, which the limiters took for sustained overload. The clients' retries kept them on.

**Fix.** No shedding starts for 5 s after a peer's failure. See [the decision](../election-waits.md#the-backlog-is-no-overload).

**Test.** `TestLimiterRefusesNoneOfAFailoversBacklog`, `TestExpectedBacklogIsNotShed`.
