# The baseline

The baseline is commit faad8b1, from before the speed work.

**No rate that was tried passed the gates in a 35% sale** on 12 stores of one CPU, with a 15 s ramp:

    SERVER=/path/to/baseline/bin/hotsplit scripts/measure.sh sale 13000

| Requests/s | Machine | Read p99 ms | Write p99 ms | CPU µs per request |
|---|---|---|---|---|
| 13,000 | Contended | 26 | 37 | 842 |
| 20,000 | Contended | 29 | 42 | 750 |
| 15,000 | Busy | 40 | 55 | 755 |

Each is one run, without a wrong answer. Lower rates were not tried. Commit c75bdc2 passed none either, from 15,000 to 30,000.
It used less CPU: 604 µs at 16,000 and 509 µs at 22,000.

Without a sale, on eight CPUs of a quiet machine, the baseline held 27,000, 31,600 and 29,200 requests/s of the order mix. Commit
bf680ea, alternating with it, held 28,200, 28,200 and 37,100. Its median is inside the baseline's range, so these runs show no
gain in the held rate. [The measurements of f897b38](measurements-f897b38.md) describe the machines and the method.
