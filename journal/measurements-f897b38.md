# One-machine measurements of f897b38

These precede row locks, list rounds, parallel apply and the present planner, and are what those are compared with.
"This version" is f897b38. [Performance](../docs/performance.md) has the current figures.

Figures from one machine, with three replicas, fsync and linearizable reads. No run had a wrong answer. The
[benchmark](../docs/benchmark.md) defines the gates and the held rate.

| Measure | Target | Result | Met |
|---|---|---|---|
| Order mix over MariaDB semi-sync | 2 | 2.8, 2.6, 3.1 | yes |
| Inserts over etcd; over MongoDB | 2; 10 | 5.5; 35 | yes |
| Held rate in a 35% sale over uniform load, 12 stores, 60 s ramp | 0.9 | About 0.9; runs at 61,000 and 66,000 both pass and fail | uncertain |
| The same over `--auto-split=false`, 24 stores | 2.5 | 2.3 in three runs of five, [without the latency gates](real-machines.md#a-sale-on-24-stores) | no |
| Time to balance after a step: small seller; large seller | 3 s; 10 s | 1.3 s; 3.7 to 7.7 s | yes |
| CPU per request at saturation over the roofline | 1.5 | Inserts 1.1 to 1.2, mix 1.2 to 1.3, reads 1.3 to 1.4 | yes |
| [Newest 50 of 1,000,000 orders](last-hash-width.md), p99 | 10 ms | 2.8, 2.3, 2.3 ms | yes |
| One hot row | 20,000/s | 24,000 requests/s | yes |
| Point-read p99, data seven times the memory, during moves | 10 ms | 4.1 ms | yes |
| Resident memory, data 7 and 13 times the budget | 256 MiB | 224 and 235 to 251 MiB | yes |
| Gates with several, read-hot or string-keyed sellers, wide rows, text | hold | Held | yes |
| Gates during a rebalance | hold | At 30,000 requests/s: missed by 1.6 ms; the second version held | no |
| Gates when the hot seller changes | hold | At 16,000 requests/s: one run of two | no |

## Hardware and method

A 32-vCPU AMD EPYC virtual machine with one virtio disk ran nothing else, and all traffic is on loopback. Its host had other
tenants. Runs in which the vCPUs waited for the host for over 40 s in all missed the gates, and are only in
[the journal](background-work.md). Rows marked † and the comparison with peers are from the second version (cb24ed3).

Phases are short, so long compactions are not covered. Rates count reads too; half of the mix is writes.

## Peers

```console
$ make compare ARGS="--hold 10s --precision 0.08"
$ make compare ARGS="--hold 10s --precision 0.08 --workload insert --systems hotsplit,etcd,mongodb"
```

All servers of a system share eight CPUs, and the generator has eight others. Each trial starts on new data, with
3 s of warm-up and 10 s measured. The systems alternate. [The journal](peers.md) has their settings.

| Workload | System | Held requests/s in each round | Server CPU µs per request |
|---|---|---|---|
| 30% orders, 20% updates, 50% point reads | hotsplit, 3 stores and a router | 50,000, 54,000, 58,300 | 138, 126, 118 |
| | hotsplit at the baseline, commit faad8b1 | 26,900, 31,300, 32,600 | 248, 216, 207 |
| | MariaDB 10.11 semi-sync, 3 nodes | 17,600, 20,500, 19,000 | 368, 316, 350 |
| | MariaDB 10.11, unreplicated | 43,900, 43,900, 45,600 | 142, 145, 132 |
| Single-row inserts | hotsplit | 105,000 | 70 |
| | etcd 3.4, 3 nodes | 19,000 | 284 |
| | MongoDB 8.3, 2 shards of 3 | 3,000 | 2,285 |

hotsplit batches under load: at its held rate the median write takes 10 ms and the median read 2.4 ms, against 5 and 0.5 ms on semi-sync.
Alternating with that version at 54,000 requests/s (`scripts/measure.sh mix 54000`), this one has a read p99 of 7.4, 7.2 and 7.0 ms against 21, 13 and 14.

## A sale on 12 stores

`scripts/measure.sh SCENARIO RATE` runs each row from here on. Twelve stores have one CPU each, four routers and the controllers
share ten, and the generator has ten. The seller has 200,000 orders. Latencies are those of the worst window.

| Scenario, with `--ramp 60s` | Requests/s | Read p99 ms | Write p99 ms | CPU µs | Held |
|---|---|---|---|---|---|
| `uniform` † | 66,000 | 8.0 | 16 | 251 | yes |
| `uniform`, two runs | 66,000 | 129, 11.5 | 160, 20 | 251 | no |
| `sale`, two runs | 61,000 | 9.0, 11 | 18, 22 | 267 | once |

Read p99 is close to its gate over a wide range, so the ratio is uncertain by about 0.05. The other loads climb for 15 s:

| Scenario | Requests/s | Read p99 ms | Write p99 ms | Held |
|---|---|---|---|---|
| `sale` † | 50,000 | 7.7 | 17 | yes |
| `no-split` † | 34,000 (3 s ramp), 38,000, 50,000 | 4.7, 11, 10.4 | 14, 21, 17 | at 34,000 |
| `several`: four sellers | 50,000 | 9.5 | 19 | yes |
| `read-hot` † | 50,000 | 6.0 | 15 | yes |
| `string-keys` † | 50,000 | 6.0 | 16 | yes |
| `text` † | 50,000 | 6.4 | 16 | yes |
| `wide-rows`: 4 KiB † | 16,000 | 7.1 | 16 | yes |
| `rebalance`: moves without a pause | 30,000 | 11.6 | 20 | no |
| `changing`, every 8 s | 16,000, 16,000, 20,000 | 7.4, 12, 23 | 14, 18, 32 | once |
| `hot-row`, on three stores | 24,000 | 2.3 | 3.7 | yes |

![A sale at 50,000 requests/s with and without splitting](sale.svg)

On 12 stores, one replica set nearly carries this seller alone, because it batches well. The plot comes from:

```console
$ scripts/measure.sh sale 50000 && scripts/measure.sh no-split 50000
$ go run ./cmd/hotsplit-plot Splitting=$(ls .cache/results/sale-*.json) --auto-split=false=$(ls .cache/results/no-split-*.json)
```

### A step in 1 s

The time runs from the start of the step until the busiest store's requests stay within 1.25 times the mean, sampled from `hotsplit status`.

| Scenario | Requests/s | Time to balance, s | Read p99 ms | Held |
|---|---|---|---|---|
| `small-seller` | 30,000 | 1.3 | 4.9 | yes |
| `step`: 200,000 orders | 30,000 | 2.0 | 11.1 | no |
| `large-seller`: 450,000 orders of 2 KB | 12,000 | 3.7, 4.8, 7.7 | 8.8, 12, 168 | once |

A step loads the seller's stores before any piece has left, so it misses the read gate at rates that a ramp holds. For a
scheduled sale, [split the seller beforehand](../docs/sql.md).

## Data larger than memory

Four stores with `--memory 256MiB` and 2 KiB rows. A bulk load is followed by 20 s of load with continuous moves.

| Tables of the largest store | Requests/s | Peak resident memory | Read p99 ms |
|---|---|---|---|
| 1,735 MiB (`data-5x`) | 5,000 | 224 MiB | 4.1 |
| 3,190 MiB (`data-10x`), two runs, the second of 3 s | 3,000 | 235, 251 MiB | 5.9, 9.1 |

The operating system's page cache held the tables. With the default
1 GiB the highest peak was 884 MiB.

## Roofline

The kernel's costs, from `go test ./test/floor -bench . -count 3`:

| Operation | CPU µs |
|---|---|
| One loopback message, written and read by one thread | 12, 12, 19 |
| A round trip between two threads | 36, 44, 63 |
| A direct 4 KiB write and `fdatasync` | 99, 105, 114 |

The roofline sums separately measured parts of prototypes, fully batched: over three stores, 40 µs for a row, 85 µs for an order
and 10 µs for a read, and 13 µs at the router for each statement. The mix has 1.9 statements per request. Saturation is measured on eight CPUs with
`scripts/measure-saturation.sh`, given `insert 150000`, `mix 120000` and `read 280000`.

| Load | Roofline µs | Measured µs | Ratio |
|---|---|---|---|
| Inserts, saturated at 112,000 to 123,000/s | 53 | 56, 64, 57 | 1.1 to 1.2 |
| Mix, saturated at 94,000 to 98,000/s | 63 | 79, 79, 82 | 1.2 to 1.3 |
| Point reads, saturated at 237,000 to 257,000/s | 23 | 30, 32, 29 | 1.3 to 1.4 |
| Mix at 54,000/s, inside the gates | 63 | 122, 122, 120 | 1.9 |
| `sparse`: 830 inserts/s for each of 12 stores, 256 partitions † | 188, unbatched | 723 | 3.8 |

At the kernel's costs above, a sparse insert's three syncs, seven messages and three applies come to about 500 µs.

| Process, saturated mix | µs per request | Roofline | Largest parts, from profiles on a busy machine |
|---|---|---|---|
| Stores | 34 | 39 | Memtable inserts 20%, the rest of apply 27% ([journal](apply.md)) |
| Router | 45 | 25 | User code 43%, writing to clients 39%, reading from them 9% ([journal](router-cpu.md)) |

The router's socket messages alone cost 21 µs a request. [Leases](reads.md) halve the median read latency and save at
most 6% of the CPU.
