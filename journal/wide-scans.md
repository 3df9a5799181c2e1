# Scans and snapshots over many stores

## Problem

On [51 stores](fleet-runs.md), a full scan of 10,233 partitions took 37 s, with the stores almost idle. The scan read 16 partitions at a time, and started the next only when
the *first* of them was delivered. So each step took the slowest of 16 round trips, on any number of stores. A snapshot's rounds asked 32 partitions at a time, while they held the writes.

## Options

Only the last was built.

| Option | Problem |
|---|---|
| A larger window | It still waits for its slowest read, which grows with the window. The memory estimate, the last batch times the window, would refuse scans that pass today |
| Rows in the order of their arrival | Digests, resumed queries and dumps rely on key order |
| Two reads for each store | A store with round trips of 300 ms needs 30 s for 200 partitions, although it is idle |
| One request for all partitions of a store | A second protocol beside pages, locks, schemas and joins, and the same memory problem |
| Limit the running reads by the stores, and the finished ones by memory | Chosen |

The limit starts at 16, rises by two with each quick batch up to twice the leaders that the scan has met, and falls by eight with each slow one. So a scan that ends early wastes
about as much as it has used, and a seller whose 256 pieces are still on three stores gets no more reads than before. The reads start only while the scan waits, so a slow client starts none.
Each reserves its largest result beforehand, and only while half of the router's budget is free, so the wide window cannot fail its own statement. It could [fail another](bugs/wide_scan_holds_half_of_memory.md). Up to 12 stores nothing changes.

## Measured

30 stores, 2,529 partitions and 2.3 million rows, of which a seller has 100,000 in 128 pieces. All processes and the delaying proxies shared four CPUs of a busy machine, which bounds the new figures at 7 ms.
An old and a new router took turns, three times. With noise, four stores each stop for 50 to 150 ms about twice a second. Seconds, old and new:

| Round trip | `COUNT(*)` with a filter | 7,200 rows by a filter | The seller's sum on a snapshot | The same in `READ ONLY`, with its rounds |
|---|---|---|---|---|
| 7 ms | 3.3 to 3.6; 1.7 to 2.0 | 3.2 to 4.3; 1.5 | 0.19 to 0.22; 0.09 to 0.12 | 0.38 to 0.47; 0.20 to 0.22 |
| 7 ms with noise | 5.4 to 6.7; 1.3 to 2.0 | 5.1 to 7.0; 1.1 to 1.4 | 0.17 to 0.30; 0.10 to 0.19 | 0.39 to 0.71; 0.22 to 0.36 |
| 35 ms | 12.2 to 12.4; 3.6 to 3.8 | 12.2 to 12.4; 3.6 to 4.0 | 0.70 to 0.77; 0.31 | 1.43 to 1.46; 0.56 to 0.57 |

The last column minus the one before is the rounds' share: 0.7 s against 0.26 s at 35 ms, now that they ask up to 512 partitions at once.

## What stands in the way

- A partition with more rows than a batch is still read one page after the other, when its turn comes. A dump of large partitions needs several connections.
- Each read takes two round trips, because its leader confirms itself, and holds one of its store's two slots meanwhile.
