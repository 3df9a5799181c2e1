# The cost of applying a write

## Problem

Every replica evaluates every write, so a microsecond here costs three. One hot row must take 20,000 increments/s.

## What was done

A run of requests collects its writes in memory, and only the last write of each key reaches Pebble. An increment of one row costs 1.8 µs in runs of 64
and 9.7 µs alone (`BenchmarkApply`, busy machine), and the memtable gets one version for each run. Four stores on 16 shared cores held 39,500
increments/s of one row at p99 5.6 ms; no higher rate was tried.

Range validation needs the pending writes in key order. They are copied to an indexed batch only when a request has a range check.

## Where the time goes

Batching was expected to help inserts as well. It did not: 11.5 µs alone and 13.1 µs in runs of 64, and 18.8 and 19.4 µs for an order with 2.5 items.
In the sale, 30% of store CPU is the search of the memtable's skip list, which misses the processor's cache at most levels, and all memory allocation is 4%.
So pooling requests and responses was left undone. In the router, `kvclient` is about 15% of CPU with the transport calls that it makes, and
system calls are 44%.
