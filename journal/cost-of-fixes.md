# What the fixes of cluster version 5 cost the sale

The fixes touch the order path in several places: lists read at a timestamp, retries and attempts have budgets, and apply counts old rows.
So the released commit and the fixed code ran alternately on one 32-core virtual machine, twelve one-CPU stores each.

```console
$ scripts/measure.sh step 60000 --seed $RANDOM --no-full-scan --timeout 3s --hold 9s
$ scripts/measure.sh step 45000 --workload varied --seed 1 --list-ratio 0.1 --surge 1 --hot-preload 50000 --hold 9s --no-full-scan --timeout 3s
```

Each cell lists the runs in order. The host withheld CPUs in every run, and that decided most verdicts. No answer was wrong.

| | 088bac11 | 4d15bc91 |
|---|---|---|
| CPUs withheld, on average over both scenarios | 5.5, 1.7, 3.9 | 2.4, 3.0, 0.6 |
| Step at 60,000/s: held | no, yes, no | no, yes, yes |
| Read p99, ms | 28, 6.7, 16 | 21, 7.5, 5.8 |
| CPU µs a request | 242, 276, 252 | 270, 283, 284 |
| 10% lists at 45,000/s: held | no, no, no | no, no, no |
| Read p99, ms | 1,917, 23, 1,851 | 98, **3,047**, 14 |
| Longest request, s | 2.7, 0.5, 2.5 | 1.1, **5.9**, 0.7 |
| CPU µs a request | 417, 407, 410 | 431, **592**, 431 |

- A request of the plain step costs more in the median, 283 against 252 µs. Between the quietest runs it is 284 against 276, because a starved store batches more.
- With lists, which are now snapshots, a request costs 5% more in the two runs that did not collapse.
- With lists, two old runs and one new run were overloaded. The new one was the worst of all, and its stores never became even. Its cause is not known.

The runs do not separate the fixes, nor the importer's commit that preceded them.

## After the follow-up fixes

The same commands, on a host that withheld more. Only the new code ran `many-routers 10000 --hold 5s --preload 50000`, at 494, 556 and 583 µs a request.

| | 088bac11 | e2df5584 |
|---|---|---|
| CPUs withheld | 6.2, 2.3, 2.7 | 2.1, 2.3, 3.8 |
| Step at 60,000/s: held | no, no, no | yes, no, no |
| Read p99, ms | 26, 23, 15 | 9.6, 22, 23 |
| CPU µs a request | 260, 251, 262 | 273, 266, 263 |
| 10% lists at 45,000/s: held | no, no, no | no, no, no |
| Read p99, ms | 3,113, 158, 73 | **516, 549, 3,047** |
| CPU µs a request | 672, 401, 422 | 429, 433, 547 |

The plain step costs 2% more in the median. With lists and about 2.3 CPUs withheld, the new code's reads are three to seven times slower at p99, so that load is now further past its limit.

## The fixes of lists, elections and overload

The same machine type ran both commits alternately, with `step 90000` and with `step 60000 --list-ratio 0.1 --surge 1 --hot-preload 50000`, and the other flags as above.

| | fcb15350 | 7e3f3d6f |
|---|---|---|
| CPUs withheld, on average over both scenarios | 4.7, 4.0, 1.3 | 9.3, 0.1, 0.5 |
| Step at 90,000/s: held | no, no, no | no, no, no |
| Read p99, ms | 76, 82, 23 | **3,080**, 13, 20 |
| CPU µs a request | 245, 222, 219 | 289, 208, 214 |
| 10% lists at 60,000/s: held | no, yes, no | no, yes, yes |
| Read p99, ms | 42, 6.5, 13 | **3,047**, 6.2, 7.6 |
| CPU µs a request | 253, 279, 288 | 295, 279, 286 |

The withheld CPUs order the results of both commits, so these runs show no cost, and cannot exclude a small one. With 9.3 CPUs withheld, both scenarios lost much of their load; the older commit had no such run.
On the quiet host, 90,000/s missed the read gate by 3 ms.

## The fixes of quorums and displaced processes

The same two scenarios, on a host that withheld far more.

| | fcb15350 | a2abaea2 |
|---|---|---|
| CPUs withheld, on average over both scenarios | 10.4, 11.4, 5.2 | 10.7, 10.0, 5.3 |
| 10% lists at 60,000/s: writes/s served | 6,300, 9,700, 22,800 | 9,500, 6,800, 25,700 |
| CPU µs a request | 567, 422, 297 | 445, 474, 275 |
| Step at 90,000/s: writes/s served | 10,000, 4,200, 32,000 | 7,800, 11,300, 20,500 |
| CPU µs a request | 413, 474, 257 | 381, 369, 285 |

No run held, so **the cost of these fixes to the held rate is not measured.** The runs do answer the question above: with ten CPUs withheld, the commit without the routers' shedder loses its load too.
