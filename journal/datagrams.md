# Small requests as datagrams

## Problem

At the target size a router sends three or four requests a second to each store. No TCP segment then carries the acknowledgement of another, and each exchange takes three packets: the
request, the response, and the response's acknowledgement. On 51 stores on separate machines, whose network is a tunnel in user space, a request took five packets, and the tunnel 128 µs of CPU time.

## Options

`BenchmarkSparsePairs`: 1,200 pairs in one process, each with 3.5 calls a second at random times. Three runs side by side, on a shared machine.

| Option | Packets a call | CPU µs a call, mostly the sleep between calls | Outcome |
|---|---|---|---|
| Frames on TCP | 2.99, 2.99, 2.99 | 54, 52, 54 | Kept for dense connections, and as `store --datagrams=false` |
| `TCP_QUICKACK` off before each write | 2.85, 2.86, 2.86 | 46, 45, 51 against 44, 46, 50, in an earlier series | Only in the benchmark |
| Datagrams | 2.10, 2.08, 2.08 | 53, 53, 57 | The default |
| One set of connections for a machine's 12 routers | Not built | | 40 messages a second still share no packet |

`TCP_QUICKACK` has little to save: the server's kernel already holds the request's acknowledgement for the response. The client's can wait only 40 ms, and its next request is 300 ms away.

## Design

The plan was to send only requests that may be lost, doubled and reordered, and then to prove the same of writes and locks. It was simpler to keep the connection's guarantee, so that no caller needs a proof.
A datagram is an early copy of a frame, with the same call id. The rules are in `transport/datagram.go`.

| Concern | Decision |
|---|---|
| At most once, and replays | The server handles only the next call id. It retains the last 16 responses for repeats |
| Order | A datagram follows a frame only after an answer has shown that the frame was handled. A frame follows datagrams only behind their repeats, in the same write |
| 1213 against 1180 | A datagram counts as sent. After a repeat only the answer on TCP counts, so each call is answered once |
| Clock, accounts, identity | Each datagram carries the clock. A new accounts version travels on TCP. Refusals do too, after the same checks |
| Secrecy | AES-GCM, also without TLS, so there is one format. The server sends a random key on the connection, which needs no TLS exporter |
| Proxies, NAT, tunnels, reflection | No session unless both ends see the same addresses. Answers go only to the connection's host |
| Blocked UDP | A ping precedes the first datagram, and follows two timeouts in a row. Unanswered pings back off to 64 s |
| Loss | The server counts missing datagrams. One returns the connection to TCP for at least 4 s, which controls the congestion and measures the loss |
| Delay | The timeout is three times the recent peak, from 20 to 400 ms. A late answer pauses nothing |
| Large stores | One goroutine reads the socket, and passes full batches to others. Otherwise one core would be a store's limit |

Raft stays on TCP. A store has 4 to 28 peers at any size, so those connections are dense.

## Cost in a cluster

One commit without and with datagrams. The packets include those of the SQL clients and of Raft. "Idle" alternated on a 32-core machine; its host withheld CPUs from one run (*), and so many from a third pair that both sides collapsed.
"Shared" ran both sides at once on four busy CPUs.

| `scripts/measure.sh` | Packets a request: TCP only | With datagrams | CPU µs: TCP only | With datagrams |
|---|---|---|---|---|
| Idle, `many-routers 10000`, about 60 messages/s a pair | 9.51, 9.54 | 8.89, 8.98 | 493, 484 | 512, 488 |
| The same with 80% reads | 7.68, 7.75 | 7.25, 7.42* | 404, 338 | 356, 458* |
| Shared, `many-routers 1000`, 80% reads, about 6 messages/s a pair | 10.47, 10.52, 10.75 | 9.15, 9.22, 8.98 | 864, 835, 793 | 869, 857, 832 |
| Shared, `mix 6000`, whose connections are dense and send no datagram | 5.12, 5.64, 5.42 | 5.14, 5.80, 5.49 | 238, 224, 217 | 231, 207, 219 |

So **datagrams save packets, and on loopback no CPU time.** In the third row they cost up to 5%. A router with 20 requests/s there has 0.2 to 0.4 more context switches a request, probably for the timer of the repeat.
They pay where a packet is expensive.

## Faults

Six stores, 12 routers and 1,000 requests/s on four shared CPUs; nftables dropped packets to and from one store's port. No run had a wrong answer or a failed request.

| Dropped | TCP only | With datagrams |
|---|---|---|
| All UDP | | The longest request took 61 ms |
| 5% of UDP | | 108 and 147 ms |
| 5% of both: seconds until the handover | 2.2, 3.3, 2.7 | 2.1, 3.1, 2.4 |
| 1% of both | None in 12 s, 10.5, 5.2 | None in 12 s, 9.0, 3.6 |
| All TCP: the longest request, ms | 918, 1,262, 1,524, 1,376, 1,360, 1,442 | 893, 1,589, 877, 918, 918, 1,442; with three clusters on those CPUs, 934 to 1,933 |

**A cut of TCP alone first took requests to 2.1 and 2.3 s.** Each router checked its own connection every 4 s, so they stalled one by one. A store hands over when redirects far outnumber its requests, and the other
routers' datagrams kept that from happening until the first router's requests had timed out. Now a store that has read no router's frame for 100 ms answers on TCP, so all stall together
(`TestCutConnectionEndsItsSession`). A cut of one router is still noticed after up to 4 s, during which its small requests succeed.

With simulated round trips of median 7 ms and 99th percentile 70 ms, 93 to 98% of the requests were datagrams, and 0.5 to 2% were repeated (`TestVaryingDelayKeepsDatagrams`).

## Wrong guesses

- **Fewer packets and system calls save much CPU time on one machine.** On loopback an acknowledgement wakes nobody. The request and the response each still wake a process, and that is the cost.
- **A timeout of at most 100 ms is generous.** Round trips between separate machines varied from 4 to 500 ms without any loss, so delay alone would have turned datagrams off.
- **Lost datagrams should count as a store's packet loss.** A network that limits only UDP would then move leaderships. Returning to TCP measures the same loss. With 1,200 routers that sample is about a fifth of the traffic, which is not measured.

## What is left

Two packets are the least for an exchange. Fewer need fewer exchanges: a read asks a follower too, and an order takes a lock first. Lists and other reads of ranges stay on TCP, and each sends the next small request there too.
