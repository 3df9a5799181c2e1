# Quorum reads against leases

## Problem

A leader may answer a read only if no newer leader exists. etcd/raft's ReadIndex costs four messages for each read.

## Options

- **Quorum reads.** The leader asks one follower, which with itself is a quorum of three. One request to a peer carries the reads
  of all partitions, and the other follower is asked after 2 ms. No clock is trusted.
- **Leases** (`store --lease-reads`). One confirmation covers a partition's reads for 400 ms. A clock that stops, or runs 20% slow,
  permits a stale read.

## Measurements

    make compare ARGS="--search=false --warmup 2s --hold 4s --systems hotsplit,hotsplit-leases --workload read --first-rate hotsplit=60000,hotsplit-leases=60000"

Three stores and a router on eight CPUs of a busy machine, alternating three times. CPU is over all servers.

| Load | Reads | CPU µs per request | Read p50 ms | Read p99 ms |
|---|---|---|---|---|
| Point reads, 60,000/s | Quorum | 105, 109, 108 | 3.2, 4.5, 3.0 | 20, 25, 22 |
| | Leases | 109, 109, 110 | 1.3, 1.5, 1.4 | 15, 22, 17 |
| Order mix, 25,000/s | Quorum | 246, 251, 251 | 2.7, 3.3, 3.3 | 13, 18, 17 |
| | Leases | 237, 236, 241 | 1.2, 1.1, 1.2 | 11, 8.4, 16 |

I expected leases to save CPU on pure reads. They save none at this rate, where one confirmation already covers many reads, and
4 to 6% in the mix. They more than halve the median. Their p99 was lower in all six pairs, so they probably raise the held rate,
which the read gate limits. That search, and sparse reads, were not measured.

## Choice

Quorum reads, because no clock may be trusted for safety. Leases stay as a switch.

## One round trip without a clock

Between machines a read took 2 to 4 bare round trips: two in sequence, plus the wait for the peer's previous confirmation.

| Option | Sequence | Outcome |
|---|---|---|
| Triangle: router, follower, leader, router | 1.5 round trips | Not built. With the router's own hops it cannot reach 1.6, the answer arrives on another connection, and a dead follower loses the read |
| The router asks the leader and one follower at once | The slower of two round trips | Chosen. The leader names the report that it needs, and the router checks it |

48 stores, 12 router machines at 10,000 requests/s each, uniform order mix, two alternating runs. Each figure is one router machine's, in ms:

| | Read p50 | Bare round trip p50 | Read p99 | Bare p99 | Write p50 |
|---|---|---|---|---|---|
| In sequence, a machine with a fast network | 7.6, 7.8 | 3.1, 2.4 | 24, 22 | 12, 6.9 | 12.5, 12.7 |
| In parallel, the same machine | 4.6, 4.7 | 2.9, 2.8 | 14, 14 | 9.6, 7.8 | 13.8 (one run) |
| In sequence, all 12 | 7.4 to 15.9 | 1.8 to 8.0 | 22 to 39 | 4.5 to 21 | 12 to 26 |
| In parallel, all 12 | 4.0 to 18.4 | 2.8 to 10.9 | 14 to 78 | 7.8 to 29 | 14 to 35 |

The wrong guess was that a router's extra packets are free. These machines' virtual network is limited by packets, so on half of them the bare round trip rose by as much as
the read gained, and writes became slower. CPU time did not change. On one machine there is nothing to gain, so a router that has seen both followers answer within 200 µs leaves the
confirmation to the leader, [unless that is busy](busy-reads.md). Without the comparison of terms, `TestFollowerReportExposesDeposedLeader` reads a stale row.
