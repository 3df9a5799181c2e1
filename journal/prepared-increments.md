# Prepared increments

## Problem

A cart's hottest row is its primary and is never prepared. A second hot row was prepared by one transaction at a time: prepare, commit and
resolve, three log writes each. That gave 158 carts/s, against 6,559 with one hot row and MariaDB's 314.

## Options

| Option | Outcome |
|---|---|
| A router unites concurrent carts into one two-phase commit | Not built. It needs no new replicated state, but the gain is divided by the number of routers, and one failed cart fails the rest |
| Each increment changes the row when it is resolved | Not built. Resolutions are not in commit order, so a read could see a later cart without an earlier, acknowledged one |
| A read adds the increments that were prepared at its arrival and then commit | Not built. One that prepares later can commit earlier, and precede them through another row |
| **Batches**: the stored row changes when the last member is resolved | Chosen. A read still waits only for what it first met |

[docs/transactions.md](../docs/transactions.md#prepared-increments) has the rules. The lock table only ends batches; the state machine alone keeps
them correct. The router's older test, which evaluates an update at both extremes, was not enough for a guarantee: `quantity <> 5` passes it
and can fail in between. Hence the conditions on filters and amounts.

Constants that differ, such as `NOW(6)`, would need one order of the commits that all rows agree on. Prepare order is not one, so they do not batch.

A planted bug, in which a read ignores the later members of the batch that it met, failed the model test and both simulation scenarios.

## What each change gained

[docs/performance.md](../docs/performance.md#contended-rows) has the comparison with MariaDB. The runs below are single ones, on shared CPUs unless stated.

| Change | Before | After |
|---|---|---|
| Batches, with the next row's change; two hot rows, 200 clients | 158/s, on shared CPUs | 5,267/s, on idle ones |
| A resolution releases its row locks; commit records are deleted every 50 ms | 12 requests a cart, by count | 9.0 |
| Renewals of many transactions in one request, and batches indexed by key; 2,000 clients | 855 and 489/s, with 26 and 48 lock requests an order, and 235 failures in the second run | 1,955 and 1,917/s, with 5.7 and 5.2; 200 clients gave 1,917 and 1,846 |
| A starved query locks its ranges over prepared writes; `SELECT SUM(quantity) FROM stock` during the sale | 3 of 4 failed with 1213, and each stalled the carts for 1.2 s | 33 of 33 succeeded, in 0.3 s each |

The query had failed before batches too, whenever carts ran quickly: its read locks needed an instant without a prepared write.

Delaying the first renewal to 750 ms was tried first, and is in the "before" of the third row. It only moves the latency at which the collapse starts.

## Admission and resolution

The partition admits an increment, or commits one in the same entry, only if every member's update succeeds after all negative and after all positive
amounts of the batch. Members are not resolved in the order of their commits, so the stored row changes only when the last one is; until then, a
member carries the committed row. A read waits for the batch that it first met, and a backup adds the committed members.
A resolution replaces only the assigned values, so no schema change since the prepare can make it fail.
