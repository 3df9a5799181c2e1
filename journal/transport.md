# Transport: frames on TCP

## Problem

At the target load a store handles about 830 writes a second, so most messages travel alone and their cost is wake-ups and
system calls, not bytes. Under a flash sale the same connections carry hundreds of requests at once. One write path has to
be cheap in both cases, and a dead peer must never block a caller.

## Measurements

`go test ./internal/base/transport -run '^$' -bench . -cpu 1,4`: a 200-byte echo on loopback, both ends in one process, on a
shared 32-core AMD EPYC virtual machine. CPU µs for each call, lowest to highest of three alternating runs. Each column
changes one thing from the first.

| Case | Writer goroutine only | Raw system calls | Skip the last read | Inline writes | All three |
|---|---|---|---|---|---|
| 1 ms between calls, 1 thread | 409-506 | 193-361 | 456-620 | 357-608 | 242-320 |
| 1 ms between calls, 4 threads | 388-646 | 223-348 | 427-682 | 389-793 | 311-385 |
| 1 caller, 1 thread | 24-25 | 20-24 | 22-25 | 22-23 | 20-22 |
| 16 callers on 16 connections, 4 threads | 49-53 | 48-58 | 45-54 | 34-49 | 33-39 |
| 256 callers on 1 connection, 1 thread | 1.9-2.5 | 2.2-3.1 | 2.1-3.4 | 1.8-3.2 | 2.0-2.7 |
| 256 callers on 12 connections, 4 threads | 11-14 | 11-12 | 12-16 | 11-17 | 12-14 |

The first two rows include the sleep between calls and the wake-up of idle virtual CPUs, so only their differences matter.

- **Raw system calls: kept.** An ordinary `read` or `write` tells the Go scheduler that it may block, which wakes the
  runtime's monitor thread in an idle process. The sockets never block. This is about a third of the sparse cost, and
  nothing under load.
- **Inline writes: kept.** The sender writes without waking the writer goroutine. It saves about a quarter with several
  threads and one frame for each write. Done always, it would end batching, and a rule based on the time since the last
  write cannot tell a sparse connection from a saturated thread. So a connection goes inline after four writes of one frame
  each, and every eighth write goes through the writer, to notice when frames could share a write again.
- **Skipping the read that returns `EAGAIN`: dropped.** I expected it to save a fifth of the system calls' cost. The gain was
  inside the noise, and with edge-triggered polling it misses an end of stream that arrives together with data.

## Other choices

- **Liveness is counted, not timed.** One goroutine for each pool probes twice a second, and closes a connection after six
  silent probes. A paused process therefore does not blame its peers. The server acknowledges any read that no reply will
  answer, because on a slow link a ping waits behind a large frame.
- **"Not sent" is exact.** A request counts as not sent until a write takes its bytes, and a cancelled one is overwritten in
  the queue. The router can then report a retryable error, rather than an unknown outcome, for a store that it could not dial.
- **One allocation for each read**, not each frame. Handlers keep slices of it, so decoding copies nothing.
- **Large frames are allocated once.** Snapshot chunks were 60% of a store's garbage during a copy, because each one grew a new
  receive buffer from 1 KiB and a new send buffer. A connection that has received a large frame now trusts the declared size of the
  next, up to four times as large, and send buffers up to 4 MiB are pooled. `BenchmarkLargeCall`, a 400 KiB echo, allocates 1.2 MB
  instead of 2.4, and takes 1.09, 1.04, 1.12 ms instead of 1.65, 1.65, 1.53.
