# Named locks

Rails and golang-migrate call `GET_LOCK` so that only one process migrates. Behind a load balancer the callers reach different routers.

| Option | Result |
|---|---|
| A table in each router | Excludes nobody on another router |
| The memory of the leading controller | After an election a second caller gets the lock |
| A replicated record, with a lease that the router renews | Chosen. One controller write to acquire and one to release |

A lock must end when its router dies, which needs a timeout. The controller frees it after 20 s without renewal, and the router closes
the holder's connection after 10 s. This relies on the rates of two clocks; no stored row depends on it.

Observed on running processes: with the holder's router paused, a waiter got the lock after 19 s, and the holder lost its connection on
resuming. With the controller paused, the holder lost its connection after 10 s.
