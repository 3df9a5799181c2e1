# What the fixes of cluster version 3 cost the sale

Commits 55885d9 and b48e122 ran alternately, three times each, on a 32-vCPU AMD EPYC virtual machine that ran nothing else:

```sh
SERVER_CPUS=0-23 GENERATOR_CPUS=24-31 scripts/run-sale.sh --stores 6 --routers 2 -- \
  --rate 20000 --step --warmup 3s --before 4s --hold 12s --preload 100000   # and with --list-ratio 0.1
```

No run had a wrong answer or a failed request. The first plain run of 55885d9 missed the write gate; all others held the gates.

| Workload | Figure | 55885d9 | b48e122 |
|---|---|---|---|
| Plain | Server CPU for a request, µs | 547, 526, 544 | 526, 551, 541 |
| | Write p99, ms | 30.0, 6.0, 6.6 | 6.1, 6.8, 6.3 |
| | Range read p99, ms | 11.5, 8.8, 7.8 | 9.2, 8.7, 9.1 |
| 10% lists | Server CPU for a request, µs | 551, 560, 537 | 545, 551, 547 |
| | Write p99, ms | 7.1, 7.1, 6.6 | 6.5, 6.7, 6.4 |
| | Range read and list p99, ms | 14.0, 14.2, 13.2 | 13.6, 14.5, 13.6 |

The differences are within those between runs. The rate is below saturation, so the highest rate was not compared. This sale has no large query or
schema change; the costs of those fixes are in their own files.

The run with 10% lists was repeated at 5d93b73, after the keyed digests and the later fixes of lists. That host was contended, and two runs of each commit missed a gate.
No run had a wrong answer or a failed request.

| Figure | 55885d9 | 5d93b73 |
|---|---|---|
| Server CPU for a request, µs | 525, 517, 531 | 543, 510, 540 |
| Write p99, ms | 116, 54, 21 | 20, 30, 24 |
| Range read and list p99, ms | 56, 57, 40 | 37, 47, 39 |

Its lists use a local index. Those with a join or a global index [are slower](bugs/global_list_shows_half_an_update.md).

It was repeated again at ef363d9. No run had a wrong answer or a failed request, and only the first run of 55885d9 missed a gate.

| Figure | 55885d9 | ef363d9 |
|---|---|---|
| Server CPU for a request, µs | 549, 563, 549 | 558, 562, 558 |
| Write p99, ms | 51.2, 7.7, 6.7 | 6.8, 7.1, 7.1 |
| Range read and list p99, ms | 16.1, 15.5, 13.4 | 13.7, 14.7, 14.3 |

At 8b87a6a, again no run had a wrong answer or a failed request, and only the first run of 55885d9 missed a gate. Server CPU was about 2% higher.

| Figure | 55885d9 | 8b87a6a |
|---|---|---|
| Server CPU for a request, µs | 539, 529, 534 | 545, 543, 541 |
| Write p99, ms | 43.5, 6.0, 6.3 | 6.5, 6.5, 6.4 |
| Range read and list p99, ms | 14.6, 12.7, 13.2 | 14.0, 13.3, 13.4 |

At 04d2a36 no run had a wrong answer. The host withheld most of the CPU in one run of 55885d9 and two of 04d2a36, which missed their gates.
In the other runs, server CPU for a request was 543 and 539 µs at 55885d9, and 567 µs at 04d2a36, which held every gate.

At 485f2be6 no run had a wrong answer or a failed request, and only the first run of 55885d9 missed a gate. Server CPU for a request was
562, 549 and 550 µs at 55885d9, and 560, 557 and 542 µs at 485f2be6.
