# Queries before writes in a busy router

## Problem

With 10% lists at 45,000 requests/s, the slowest reads spent [about as long in the router](store-rounds.md#problem) as in their leader. A point read passes the router's queue twice, and its send queue once.
Each time it waited for everything that had become ready since the last poll, of which three quarters was writes and lists. Go polls the network only on a processor that has nothing to run.

## Options

All processes changed the variant every 200 ms of one run on a shared machine, which gave 70,000 or 160,000 reads for each. Cells are the p50 and p99 of point reads at the client, in ms.

| Variant | 10% lists, 45,000/s | `step 85000` | Socket writes between nodes, at 85,000/s |
|---|---|---|---|
| Two processors a router | 2.8, 14.5 | 3.4, 13.6 | 507,000 |
| Three | 2.2, 10.5 | 3.2, 12.8 | 577,000 |
| Five | 2.0, 11.4 | 2.8, 12.4 | 630,000 |
| In further runs, with the usual sizing: one queue | 1.7, 11.3 | 2.2, 10.6 | 712,000 |
| Two queues, and a poll after 6 deferred tasks | 1.5, 11.1 | 1.8, 11.9 | 785,000 |
| **Two queues, and a poll after 20** | 1.6, 11.0 | 2.0, 9.1 | 714,000 |

With two queues, a command that is no `SELECT` waits behind those that are, and so does its store's reply. It does so only while tasks are queued, so one closed-loop client is not affected.
The p99 from a read's reply to its resumption fell from 1.5 to 0.6 ms in both loads. At 85,000/s writes paid 0.6 ms in the median and 1.3 at the p99; with a poll after 6 tasks their p99 rose by 10 ms, because shorter rounds
need more messages, and those routers have no CPU time left. More processors were not taken for the same reason.

The rest of the router's tail is not in its own queues: four routers and three controllers share ten CPUs, and a thread that waits for one of them keeps its processor's goroutines waiting.

## Garbage

A result above 16 KiB grew a new buffer, which was a third of the time that routers spent allocating, and caused page faults in 13% of the samples of the slowest reads. Such buffers are now pooled.
A collection was in 16% of those samples, against 3% of all. A router that uses a whole CPU now lets its heap grow by 192 MiB instead of 64. With both changes, which were not measured apart, no such
fault was left, and collections were in 6 to 9%.
