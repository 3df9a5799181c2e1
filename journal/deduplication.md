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

## What a split copies

A record does not name its key, so each piece of a split gets all of them, and deletes them 20 s later. `BenchmarkSplit` cuts a partition
with the records of 1,200 routers into 32 pieces; the store applies nothing else meanwhile.

| Records for each router | Split | Expiry, over all pieces |
|---|---|---|
| 16 | 370-440 ms | 610-740 ms |
| 2 | 60-77 ms | 53-109 ms |

| Option | Result |
|---|---|
| Store the key with the record, or share the parent's records | Not built. Replicas of two releases would differ |
| Delete expired records in key order | 20% faster with 16 records, nothing with 2. Dropped |
| A slot id serves only keys with one first hash byte | Chosen. It changes only the router |

All reads and writes shared one stack of slots, so a warm seller met nearly every slot. With eight real routers at 1,000 requests/s each
and a seller at 2%, its partition had 218 and 152 records at the split, and now has 32 and 25. That is 3 or 4 for each router instead of 19 to 27.
The cost still grows with routers times pieces.
