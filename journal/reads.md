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
