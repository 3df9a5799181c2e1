# The load generator

## Problem

The held rate is defined by tail latency under open-loop load, and counts only if every answer is right. The generator
must measure without hiding stalls, record enough to check each answer, and leave the CPUs to the servers.

All figures are from a 32-vCPU AMD EPYC virtual machine that other jobs were using, so they are upper bounds.

## Client

go-sql-driver at the `driver.Conn` level. `database/sql` was rejected without a measurement, because it resends a statement
after `ErrBadConn` and hides which connection a transaction lost. The guess was 10 µs for a round trip. Against MariaDB:

| Load, generator on 4 cores | Generator µs per request |
|---|---|
| Point reads, 68,000/s | 52 |
| Order mix, prepared, 34,000/s | 95 |
| Order mix, text, 31,000/s | 100 |
| Order mix, `--multi-statement`, 37,000/s | 66 |

In a profile of the point reads, 66% of the samples were in the kernel, and 29% in the call with which `write` wakes the
server's thread on another vCPU. No function of the generator or the driver exceeded 1.3%. A client of our own could
therefore save a third at most, and would no longer be an ordinary one. It was not built. The aim of 200,000 requests/s from a
few cores is missed on this machine; that rate takes about 10 cores for reads and 19 for the mix, or `--shard`.

`--multi-statement` saves 30% because an order takes one round trip instead of four. It is off by default because few
applications send transactions that way.

## Two mistakes that made the generator the bottleneck

- **One connection for 100 requests/s.** At 6,000 requests/s on a busy machine, 60 connections saturated once a write took
  13 ms, and the p99 rose to 5.9 s. With one for 25 requests/s the next run's p99 was 54 ms.
- **One deadline from the scheduled time.** After a long fault, queued requests reached their sockets with milliseconds
  left. Each timed out and closed its connection, and logins and prepares then kept the cluster overloaded: on a starved
  machine, 20,195 of 120,000 requests failed, many long after the faults. A request that is sent now gets a whole timeout.

## Its garbage collector

At 42,000 requests/s a collection stopped the generator's workers for about 15 ms, and the two seconds that had one were the
worst of the run, with a read p99 of 28 ms. The lag that the summary shows does not reveal this, because it covers only the dispatcher.

`flash-sale` and the comparison with the peers now collect after each GiB of allocation, which is about 30 s at that rate, unless
`GOGC` is set. Before, they used `GOGC=200` and Go's default. Two clusters at once, 23,000 requests/s each, read p99 in ms: 12.2, 15.2
and 21.0 before; 12.0, 13.8 and 16.3 after. The change applies to every system, and gates and checks are the same.

## Checking

| Option | Result |
|---|---|
| Porcupine on every row | Not built. Its search is exponential in concurrent writes, and a stall or a hot row has hundreds. |
| Check during the run | Not built. It puts shared state on the request path, and cannot be tested on a doctored history. |
| Record 40 bytes for each operation, check afterwards | Chosen. 1.1 million operations and 1.8 million rows add a few seconds. |

Each update adds 1 to a version and writes a unique token. The version gives every read a lower and an upper bound in one
sweep, at any concurrency, and shows a write that was applied twice, which a plain register hides. The token says which
write a read saw, so a refused write that took effect is named.

The bounds are not complete: `TestPorcupineFindsWhatBoundsMiss` is a history that only Porcupine rejects. So 16 rows get
bursts of at most 8 concurrent requests and are checked with both. Unknown outcomes would stay pending for ever and make
that search exponential. With unique tokens, an unknown write that nobody read can be dropped, and one that was read ended
before that read did.
