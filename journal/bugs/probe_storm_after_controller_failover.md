# Routers flood the stores with probes after a controller's failover

**Found by** a model that did not write the code, by counting the frames of a simulated zone loss with 192 routers.

**Symptom.** In the seconds after the loss, the stores received as many probes as requests, and the median request took 0.6 s.
On 51 real stores, refusals reached 385,000 a second while the routers counted 24,000 failed attempts.

**Cause.** The new controller divided the probes by the routers whose watches had found it, and gave that large share to every router that reported.

**Fix.** `slowness.ProbeBudget` bounds what the controller hands out, whatever its count.

**Test.** `TestProbeBudgetBoundsUncountedRouters`.
