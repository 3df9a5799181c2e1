# A router that could not reach one store failed its requests for the whole cut

**Found** by a model that did not write the code, which cut the link between one of four routers and one store.

**Symptom.** 40 s into the cut, that router's requests for the store's partitions still got 1213, and it served 1% of the others' rate.

**Cause.** A store hands over only if most of its redirected requests fail to arrive. Followers forwarded nothing.

**Fix.** When a request has waited 1.2 s for a silent leader that a follower still hears, the router opens a tunnel: a connection to that follower, which
copies frames to and from the leader. It uses the tunnel only if a new direct connection does not answer as soon, so a saturated leader keeps its connection.
It probes the direct path every 2 s and returns to it. A store relays only to its own live peers, by id.

Relaying single requests was rejected: locks, lists and the version of a router's accounts are tied to the connection. Letting the store hand over for one
router was too: routers with different cuts would move the leadership for ever.

**Result.** In the last 10 s of the same cut the four routers served 4,374, 4,426, 4,409 and 4,445 requests, and none failed (one run).

**Cost.** A further hop for that router. The requests that wait when the cut begins can still get 1213 or 1180.

**Test.** `TestRouterReachesALeaderThroughAFollower`.
