# Several streams of the change feed

## Problem

A sale has 250,000 transactions a second. One go-mysql consumer read 125,000 to 179,000 without decoding rows, and the collector, which built each segment on one CPU, archived about 200,000.

## Where the streams divide

Only the last option was built.

| Option | Problem |
|---|---|
| A collector and a sequence of segments for each stream | Each asks every store, and each store scans its records once for each stream. Releasing records, retention, backups and restores need the minimum of N positions, and no collector sees a whole transaction, so none knows its number of parts |
| One collector, an object for each stream, and a manifest | N + 1 uploads in two steps, and objects that a paused collector orphans |
| One sequence of segments, whose blocks each belong to one stream | Chosen |

Fencing, retention and backups did not change. A position has a GTID count for each stream, and a router reads only its stream's blocks. A restore reads the streams in turn, which keeps each row's order.
The price is that one machine receives all changes, and uploads each segment in one request.

The collector divides an interval by time, not by stream, and builds the pieces in parallel. A piece has whole transactions, so it knows their parts, and a single stream gains as well.

## Measured

One run each, on 32 CPUs of a busy machine, with a directory archive. The sale had 20,000 orders/s, so the higher rates are those of a backlog of 20 s, not of a sustained load.

| Streams | Collector, orders/s | Consumers, orders/s | Collector's peak memory | With a backlog of 40 transactions of 15 MB, and 8 consumers that read nothing |
|---|---|---|---|---|
| 1 | 438,000 | 166,000 | 218 MiB | Collector 256 MiB, router 178 MiB |
| 4 | 475,000 | 287,000 | 713 MiB | |
| 8 | | | | Collector 511 MiB, router 251 MiB |

The earlier 200,000 was measured on four CPUs, so it does not isolate the gain of the parallel build. Four consumers shared one process and one router; which of those limited them was not examined.
S3's upload rate for one request bounds the collector, and was not measured. Parallel parts, or a read of the next interval during the upload, would be the next steps.

## Choosing a stream

| Option | Problem |
|---|---|
| A session variable | A MySQL replica cannot set one |
| The UUIDs in the consumer's GTID set | A new consumer has none, and one that starts from a dump has all |
| The server id modulo N | Two consumers silently read one stream, and none reads another |
| A port for each stream | Each load balancer needs N rules |
| The end of the account's name | Chosen. Every consumer has a user, and an account without a stream gets an error instead of a part of the rows |

Every stream has every schema change, so that each can feed a replica of its own. One GTID for all copies would let a multi-source replica apply it once, but a slower channel would then apply old rows to the new table.
