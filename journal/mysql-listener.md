# The MySQL listener: our own packet loop

The benchmark of the stock listener was last in commit 53e94f4.

## Problem

Placing an order is four statements, so the default order mix sends 1.9 statements for each request. Whatever a router spends
around a statement is paid millions of times a second. A prototype put the stock listener of go-mysql-server (Vitess's) at
18-22 µs a statement and a loop of our own at 13-14 µs.

All figures are router CPU time on a virtual machine with AMD EPYC cores, over loopback. Other work ran on the machine's other
cores. Variants ran alternately, and every run is listed.

## Stock listener against our loop

`taskset -c 16 go test -tags gms_pure_go -run '^$' -bench Listener -benchtime 80000x ./internal/sql/mysqlserver` answers sysbench, on 32
connections, with one fixed row of eight columns. No SQL runs, so this is what the listener gains alone. Client and server share
one core.

| Listener | Text, µs | Prepared, µs | Allocations a statement |
|---|---|---|---|
| Stock | 11.4, 11.9, 13.0 | 14.4, 12.5, 14.4 | 18 text, 28 prepared |
| Ours, with the standard system call wrappers | 8.4, 10.8, 10.5 | 9.1, 11.2, 10.3 | 0 |

The median gain is 1.4 µs for text and 4.1 µs for prepared statements, less than the prototype suggested. About 80% of our loop's
time is in the kernel, and most of that is the one `write`, which on loopback also runs the client's receive path.

Our loop was kept for that gain and for what it lets us control: limits that are checked at a packet's header, and a drain that
answers an in-flight command with error 1053. An idle connection costs 16 KB (1,000 connections).

## System calls

Measured with `hotsplit bench flash-sale` against a router on two cores, in µs for each request:

| Socket | 1,000 requests/s | 15,000 requests/s |
|---|---|---|
| Standard `net.Conn` | 374, 388, 408 | 88, 90, 88 |
| Raw system calls, chosen | 295, 281, 305 | 85, 87, 82 |
| Raw, and no read before the wait | 292, 316, 278 | 83, 85, 87 |

The standard wrappers wake the runtime's monitor thread in a mostly idle process. Avoiding that saves 24% at the low rate and 4% at
the high one.

Go tries a `read` before it waits, so a statement usually costs one `read` that finds nothing, one that succeeds, and one `write`.
The empty read cannot simply be skipped: each `Read` resets the poller's readiness flag, which would lose a pipelined command. The
third variant ran the whole connection as a coroutine inside one `RawConn.Read` callback, so that the flag is never reset. The
guess was a gain of 5%. It gained nothing measurable and made closing a socket from its own statement a deadlock, so it was dropped.

## Our own poller

On Linux the sockets now leave Go's poller for an edge-triggered epoll instance of our own, which the runtime watches in turn.

- A short read proves that the socket is drained, so no read is spent on finding nothing. That fails if the end of the stream, an error
  or urgent data is pending. The event reports those, and such a socket reads until `EAGAIN` again.
- Between commands a connection gives up its goroutine and its buffers. The next command takes those that were used last.
- `crypto/tls` buffers input that the poller cannot see. So a connection first reads without blocking, and leaves only after
  `EAGAIN`, which TLS treats as temporary. Other systems keep the standard connection. All run the same protocol code.

The guess was a gain of 15% of the router's CPU time. [It is 2%](router-cpu.md). The poller was kept for its memory: each of 5,000
idle connections takes 2.4 KiB of anonymous memory instead of 8.6, and has no stack for a collection to scan.

## Threads

A router that is not busy spends most of its CPU on waking and parking threads. In µs for each request, with six cores available:

| `GOMAXPROCS` | 1,000 requests/s | 8,000 requests/s | Point-read p99 at 8,000, ms |
|---|---|---|---|
| 1 | 189, 175, 165 | 94, 89, 84 | 6.0, 8.3, 2.5 |
| 2 | 268, 264, 237 | 132, 140, 115 | 1.7, 1.9, 1.4 |
| 6 | 384, 288, 274 | 181, 191, 185 | 1.8, 1.8, 1.4 |

Several routers on one or two cores each are therefore cheaper than one wide router. Adjusting `GOMAXPROCS` from the measured CPU use
was considered and not built: a router that is starved by other processes also shows a low CPU use, and would shrink itself.

## Wrong turns

- The first benchmark left client and server on different cores and showed 35-50 µs for both listeners. Waking an idle virtual CPU
  cost more than everything that was being compared.
- Rows first reached the server as text and were parsed again for the binary protocol. The differential test found that this rounds
  a `FLOAT` to six digits. Rows are now passed as values.
