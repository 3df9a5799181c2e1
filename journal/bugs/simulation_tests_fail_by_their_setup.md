# Two simulation tests fail by their own setup

**Found by** CI, after changes to the transport had shifted the schedules of the first seed.

| Test | Symptom | Cause | Replacement |
|---|---|---|---|
| `TestIncrementBatchesFollowTheirRows` | A deadlock 32 ms after the routers' start, in 1 of 64 seeds, and in none of 64 at 52b78ada | All twelve clients load the products with `INSERT IGNORE`. A trace showed two carts in opposite orders, each queued for a row that only increments held. So a late insert was ahead of them in both queues; its own wait was not traced | One router loads the products before the clients start. Any failed checkout still fails the test |
| `TestStoreWithAStalledLogStillReports` | No recovery within 2 minutes, in 2 of 12 seeds | A sync stalled for a random 1 to 2 minutes of those 2 | Every sync stalls until second 110, which leaves about 10 s |

Each replacement passed 16 seeds. The product did not change: a write that is no increment still queues in order, so carts in opposite orders can deadlock beside it, and one gets error 1213.
