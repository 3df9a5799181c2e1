# Applying a retried write once

## Problem

A router that gets no reply must resend, perhaps to a child of the partition that applied the write. The record that prevents a second
application is replicated state, written on every request, and 1,200 routers talk to 600 replicas on a store.

## Options

| Option | Result |
|---|---|
| A record for each request, deleted below the router's low watermark | Not built. It costs a write and a delete for each request, and a router that never returns to a partition never delivers its watermark |
| A record for each (session, slot), overwritten by the slot's next request | Chosen. One write, and a busy partition holds as many records as there are concurrent requests |
| One chunk of records for each applied batch | Not built. Fewer writes, but replicas batch differently, so their checksums would differ |

Records expire through a floor that follows the leader's timestamps 20 s behind. A request issued below the floor is never applied.

## Details that matter

- **Refusals are recorded too.** Otherwise a delayed copy of a request that met a lock could be applied after the client was told 1213. It
  also makes "this request spans partitions" final, so the router can switch to two-phase commit under a new id.
- **A leader's clock can push the floor an hour ahead**, and the floor cannot come back. The refusal therefore carries a timestamp that the
  partition accepts, and the router keeps it with the route. Until the clocks catch up, that partition's records do not expire; the number
  of slots still bounds them.
- **A record keeps the highest timestamp of its slot.** After a router's clock steps back, the record would otherwise expire while an
  earlier request is still above the floor.
- **A silent store is not sent the request again.** The router asks the other replicas and keeps listening, so a slow leader gets no duplicates.
