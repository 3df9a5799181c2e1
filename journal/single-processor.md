# One Go processor for a lightly loaded process

## Problem

At 30,000 requests/s on twelve stores, a request took 8.5 context switches and 30 system calls, of which 5.7 sent data. The stores made 2.6 `futex`
and 1.5 `nanosleep` calls for each. Go wakes a second thread whenever a goroutine becomes runnable and a processor is idle, and each ordinary system call wakes the
runtime's monitor, which then polls every 20 µs. On a virtual machine both are expensive only while the CPUs are idle: the same load cost 225 µs a request on a busy
machine and 460 µs on an idle one. So a busy machine hides this cost, and unless stated the figures below are from an idle one with 32 virtual AMD EPYC CPUs.

## Options

The order mix without a sale for 5 s, one run each; the 48 routers and their stores had 24 CPUs. Cells are the CPU µs a request of stores + routers + kernel workers, then the p50 of writes and the p99 of reads in ms.

| | 3 stores, 12,600/s, 80% reads | 48 routers, 6 stores, 10,000/s | 12 one-CPU stores, 30,000/s |
|---|---|---|---|
| At least 2 or 3 processors; log writes release theirs | 217 + 125 + 3; 5.1, 2.3 | 614 + 470 + 15; 4.0, 3.0 | 256 + 203 + 4; 6.9, 3.6 |
| One processor | 195 + 66 + 8; 3.0, 3.9 | 490 + 282 + 22; 3.5, 4.9 | 241 + 108 + 4; 6.3, 4.7 |
| **One processor, and a sync thread** | 177 + 71 + 10; 2.4, 3.4 | 391 + 263 + 23; 2.7, 2.6 | 223 + 110 + 4; 5.4, 4.4 |
| One processor, and Linux AIO | 154 + 65 + 24; 1.9, 2.4 | 348 + 277 + 53; 2.4, 2.7 | 215 + 109 + 10; 4.9, 4.7 |
| The chosen row, and at least 3 ms between log writes | 136 + 66 + 2; 5.1, 2.1 | 303 + 281 + 7; 5.8, 3.1 | 213 + 108 + 3; 5.6, 3.6 |
| The chosen row, and 1 ms between confirmations | 163 + 68 + 10; 2.4, 3.9 | 389 + 257 + 23; 2.6, 3.2 | 216 + 106 + 4; 4.5, 3.4 |
| The chosen row; stores poll every 300 µs, routers every 200 | 125 + 58 + 8; 5.3, 5.4 | 324 + 354 + 21; 4.4, 2.8 | 200 + 94 + 6; 6.5, 4.9 |
| AIO and 3 ms between log writes; stores poll every 600 µs | 75 + 58 + 6; 7.2, 6.5 | 214 + 274 + 15; 7.6, 5.1 | 156 + 100 + 8; 7.9, 7.0 |

## Choice

- **The sync thread** stays inside one system call as far as the runtime knows, and exchanges requests and results with the log writer through two eventfds.
- **AIO** moves most of its gain to kernel workers, which process accounting omits. And `io_submit` can wait for the file system's journal, with the only processor.
- **A minimum interval between log writes** saves CPU time only while it is plentiful, and doubles the latency of writes. It stays as `store --min-log-interval`.
- **Polling** saves the most, but doubles the read p99, which is the gate that fails first.
- The read that tries the page cache stays an ordinary system call. It starts the disk read, and so can wait for a full device queue.
- A process takes a second processor above 0.9 CPUs, or after about 4 ms of a scan, a flush or a copy. The former rule of one for each 0.45 CPUs fed itself: a router that
  needs 0.8 CPUs on one processor used 1.5 on four, and so kept four.
- The first version missed work that never yields. Beside an `INSERT` of 5,000 rows every 300 ms, the p99 of point reads rose from 1.5 ms to 12 and 17 ms on a busy machine. Now 32 KiB
  in one read of a connection, or in one statement's memory, also adds processors, before the work starts. A slow function of a short statement, such as `SHA2(REPEAT(...))`, still does not.

## Result

Three alternating runs of 5 s, before and after, with the adaptive number of processors. "After" includes both changes of the last table. In the first three rows all servers share eight CPUs.

| Load | CPU µs a request, before | After | Write p50 ms, before | After | Read p99 ms, before | After |
|---|---|---|---|---|---|---|
| 3 stores, 12,600/s, 80% reads | 337, 348, 341 | 276, 267, 267 | 5.0, 5.0, 5.1 | 3.5, 2.6, 2.9 | 2.3, 2.2, 2.3 | 2.2, 1.8, 2.0 |
| 3 stores, 45,000/s, 50% reads | 157, 150, 152 | 136, 143, 146 | 13, 12, 12 | 11, 12, 13 | 14, 12, 11 | 8.3, 8.1, 12 |
| 48 routers, 6 stores, 10,000/s | 674, 643, 646 | 517, 459, 485 | 9.1, 8.4, 8.7 | 7.6, 6.1, 6.8 | 5.3, 3.7, 4.0 | 3.1, 2.4, 3.0 |
| 12 one-CPU stores, 30,000/s | 467, 455, 459 | 377, 366, 378 | 7.9, 6.7, 7.0 | 5.5, 4.5, 6.1 | 4.5, 3.3, 4.4 | 3.4, 3.2, 4.5 |

Closed-loop checkouts a second went from 299, 380, 366 to 436, 476, 390 with one client, and from 484, 596, 510 to 595, 698, 673 with 50 clients and `FOR UPDATE`.
With 200 carts they went from 7,803, 9,814, 9,308 to 8,785, 9,341, 8,600.

Disk reads do not stall the only processor. Three one-CPU stores with `--memory 128MiB` and 600 MiB of tables each made 1.1 to 1.2 disk reads a request (`scripts/measure-cold.sh`, 6 s).
The machine was shared, and "after" also has the [shorter slices](store-scheduling.md) of apply and flushes.

| Requests/s a store | CPU µs, before | After | Read p99 ms, before | After |
|---|---|---|---|---|
| 1,000 | 474, 508, 511 | 418, 437, 439 | 6.7, 6.3, 6.5 | 6.3, 7.0, 6.2 |
| 2,500 | 342, 316 | 265, 332 | 8.4, 7.7 | 6.3, 9.7 |

| Change, on 12 one-CPU stores at 50,000/s | Store µs without | With | Outcome |
|---|---|---|---|
| While log writes are paced, appends leave with the acknowledgements of the same write | 153, 156, 153 | 154, 151, 150 | Dropped: 2% fewer packets, and a write p50 up to 1 ms higher |
| A clock frame does not count as a second frame, which had ended inline writes | 154, 153, 151 | 154, 151, 150 | Kept: the p50 of reads is 0.1 to 0.2 ms lower, for 7% more packets |

A busy router still pays for its further processors: at 30,000/s it takes 157 µs, against 110 on one. Keeping processors until they are 90% used was tried on a shared machine,
with the data in memory. In three runs at 60,000/s the routers took 46, 49 and 67 µs instead of 69, 73 and 70, but the read p99 was 8.2, 2.6 and 1.5 ms instead of 1.4, 1.6 and 2.2. It was dropped.

## Distance from the roofline

The targets of 150 µs, and of 300 µs with 48 routers, are missed. A sparse request of the order mix is about eight messages, each of which costs its sender the wake-up of
an idle virtual CPU, and its receiver cold caches. A router on one processor now makes 3 sends, 3 reads and 1.3 empty reads for it, and no `futex` call. Only sharing messages
lowers that, which is what the last four options do, and each costs latency. The wrong guess was that the scheduler was most of the fixed cost.
