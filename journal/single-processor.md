# One Go processor for a lightly loaded process

## Problem

At 30,000 requests/s on twelve stores, a request took 8.5 context switches and 30 system calls, of which 5.7 sent data. The stores made 2.6 `futex`
and 1.5 `nanosleep` calls for each. Go wakes a second thread whenever a goroutine becomes runnable and a processor is idle, and each ordinary system call wakes the
runtime's monitor, which then polls every 20 µs. On a virtual machine both are expensive only while the CPUs are idle: the same load cost 225 µs a request on a busy
machine and 460 µs on an idle one. So a busy machine hides this cost, and all figures below are from an idle one with 32 virtual AMD EPYC CPUs.

## Options

Uniform orders for 5 s, one run each. Cells are the CPU µs a request of stores + routers + kernel workers, then the p50 of writes and the p99 of reads in ms.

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
- **Polling** saves the most, but doubles the read p99, which is the gate that fails first.
- The read that tries the page cache stays an ordinary system call. It starts the disk read, and so can wait for a full device queue.
- A process takes a second processor above 0.9 CPUs, or after about 4 ms of a scan, a flush or a copy. The former rule of one for each 0.45 CPUs fed itself: a router that
  needs 0.8 CPUs on one processor used 1.5 on four, and so kept four.
- The first version missed work that never yields. Beside an `INSERT` of 5,000 rows every 300 ms, the p99 of point reads rose from 1.5 ms to 12 and 17 ms on a busy machine. Now 32 KiB
  in one read of a connection, or in one statement's memory, also adds processors, before the work starts. A slow function of a short statement, such as `SHA2(REPEAT(...))`, still does not.
