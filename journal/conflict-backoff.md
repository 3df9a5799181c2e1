# Backoff after a conflict

## Problem

`sysbench oltp_read_write` with 8 threads on 10,000 rows aborted three transactions for each commit, and committed fewer than one
thread does. The conflicts are real. Its default distribution sends 75% of accesses to 100 adjacent rows, and each transaction reads
four ranges of 100 rows and then writes three rows, so nearly any two that overlap have no serial order. MySQL's `REPEATABLE READ`
lets both commit. The waste was not necessary: sysbench retries at once, and each range of a hashed key is a scan of the table.

## Options

Commits per second / aborts per second / longest transaction, retries included. One 5 s run each, 8 threads, 3 stores on 16 shared
cores. One thread commits about 45 per second.

| Option | Default distribution | `--rand-type=uniform` | `--range-selects=off` |
|---|---|---|---|
| Retry at once | 33 / 107 / 1.5 s | 128 / 40 / 0.3 s | 239 / 181 / 0.2 s |
| Random, doubling delay | 52 / 53 / 1.2 s | 153 / 34 / 0.6 s | 238 / 91 / 0.5 s |
| Retries queue for one permit of the router | 41 / 35 / 1.9 s | 147 / 32 / 0.4 s | 206 / 73 / 0.3 s |
| The same from the second conflict | 51 / 58 / 2.7 s | 165 / 55 / 0.3 s | 320 / 195 / 0.3 s |

The queue was expected to end starvation, and did not: first attempts do not queue, and keep defeating the permit's holder. An earlier
pair of runs on cores that other work saturated had the delay behind, at 19 commits per second against 26.

## Choice

The delay, which needs no state shared between sessions. It halves the aborts. It does not make retries fair; that needs locks.
