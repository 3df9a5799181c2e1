# Measured outages

These runs precede commit eff73624, and so the demotions, zones and probes that came after it.

The load was the sale at 4,000 requests/s unless stated. No run gave a wrong answer. The virtual machines (AMD EPYC) share their hosts: without
any fault, their point-read p99 ranged from 1.5 ms to over twice the [gate](../docs/benchmark.md#the-gates-and-the-held-rate).

```sh
hotsplit chaos --sale-only --memory 1GiB --rate 4000 --stores 3 --partitions 600 --faults NAME   # restarts, long-outage
hotsplit chaos --sale-only --memory 1GiB --rate 4000 --faults NAMES --duration 300s              # slow stores
```

Rows without a fault's name ran `hotsplit bench flash-sale` while a script injected the fault.

**Restarts.** Three stores with 600 partitions and the generator shared 8 CPUs. The named faults had their data on tmpfs. Requests failed only when their router was killed.

| Fault | Count | Served after | Longest request |
|---|---|---|---|
| `restart-store-in-outage` | 6 | 0.6 to 1.3 s | 1.3 s |
| The same with the peer down for 2 to 10 minutes, at 8,000 requests/s or with rows of 2 KB; logs of up to 1.7 GiB | 10 | 1.1 to 1.8 s | 1.4 s |
| `restart-controller-in-outage` | 3 | 0.05 to 0.3 s | 0.01 s |
| `restart-all-but-two` | 3 | 1.0 to 1.4 s | 1.3 s |
| `reboot-all` | 3 | 3.5 to 3.8 s | 3.6 s |

A restart needs spare CPU time: on a machine that 9,000 requests/s saturated, five took 1.9 to 4.5 s, and requests failed.

**Power loss.** Six stores, three controllers and the routers, on ten machines under `hotsplit chaos load --rate 2000`, lost their unsynced writes and restart markers.
With one controller missing, all rows were served 2.8 to 3.9 s after the start five times, and within 5.6 s once.

**A store with 600 replicas returns.** No request failed or took over 0.7 s. The p99 is that of the worst 10 s after the return. While the store catches up,
it is often twice as high as before, so runs on slow machines missed the read gate.

| Stores | Outage | Fully replicated after | Point-read p99 of each run, ms | Write p99, ms |
|---|---|---|---|---|
| Share 8 quiet CPUs | 1 minute | 19 to 20 s | At most 4.8 in three | At most 12 |
| Share 8 of 32 CPUs, beside such clusters on one disk | 2 minutes | 19 to 25 s | 5.2, 5.4, 8.5; on a contended host 5.5, 12, 13 | 14 to 32; once 95 |
| | 10 minutes | 51 to 52 s | 5.5, 5.7, 7.1 | 15 to 17 |
| Share an 8-CPU virtual machine | 2 minutes | 22 to 24 s | 5.1, 7.4, 8.0, 13 | 15 to 35 |
| | 10 minutes | 43 to 70 s | 1.9, 7.0, 10.4, 10.5, 12, 19, 19, 23 | 5 to 55 |
| Have a virtual machine each, 2 ms apart | 1 minute | | 7.6, 7.9, 32 | 17 to 50 |
| | 2 minutes | | 6.2, 16, 29 | 37 to 152 |
| | 10 minutes | | 13, 13, 25 | 33 to 57 |

**One of six stores is slow.** No request failed. The named faults ran on one 8-CPU virtual machine, on tmpfs. For the others each store had a 4-CPU machine, with
a bare round trip of 2.4 ms and its p99 of 5 to 7 ms. The p99 is that of the 10 s after the handover, which include the end of the clients' backlog.

| Fault | Count | Handed over after | Longest request | Point-read p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| `delay-store` | 40 | 1.3 to 1.9 s | 1.7 s | 1.8 to 8.0; once 36 | 3 to 35 |
| `slow-disk` | 8 | 1.2 to 1.7 s | 0.3 s | 2.3 to 6.8 | 6 to 16; once 199 |
| `starve-store` | 8 | 1.4 to 1.5 s | 0.3 s | 2.5 to 5.5 | 7 to 14 |
| `cut-store-routers` | 8 | 1.0 to 1.4 s | 1.3 s | 2.7 to 9.5; once 70 | 8 to 25 |
| A network delay of 150 ms | 6 | 1.2 to 2.4 s | 1.5 s | 7 to 25; once 186; before it 8 to 20 | 15 to 53; once 520 |
| A disk capped at 40 IOPS | 6 | 1.2 to 2.3 s | 0.3 s | 9 to 52; before it 7 to 42 | 21 to 26; once 111 |
| A quota of 0.05 CPUs | 6 | 1.4 to 2.2 s | 1.4 s | 10 to 20; before it 9 to 17 | 23 to 65 |

No store was marked slow in 30 s each of that delay, that disk, a quota of 0.2 CPUs, competing processes and overload on all six at once.

## The hot seller's leader is killed at the peak

The default test run checks no delay in real time, since it must pass on a slow machine. This does, on 16 or more CPUs:

```sh
HOTSPLIT_FULL_SIZE=1 go test ./test/sale -run 'AtThePeak' -v
```

It kills the hot seller's leader at the peak of a sale of 4,000 requests/s on 12 stores of one CPU each, and fails if any request
fails or takes 2 s, or if the other partitions leave the gates. On 16 CPUs, the first row is the worst of three runs at commit 6da8b03, and the second one run at bf5dae9:

| Idle partitions | Longest write to the dead store's partitions | Write p99 elsewhere (gate 50 ms) | Point-read p99 elsewhere (gate 10 ms) |
|---|---|---|---|
| Up to 12 | 0.54 s | 4.2 ms | 2.6 ms |
| 8,000 | 0.57 s | 12 ms | 6.6 ms |
