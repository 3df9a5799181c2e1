# Cached plans for point statements

[templates.md](templates.md) replaces the separate parser that this entry describes.

## Problem

A prototype put go-mysql-server's engine at 135-240 µs a statement, ten times the cost of the socket. An order system repeats about
ten statement shapes, so almost all of that work is the same each time.

## Design

- A lexer replaces the literals of a text statement by parameters. The remaining tokens and the current database are the cache key.
  Prepared statements share the cache, so a driver that prepares, executes and closes for every query also skips the engine.
- Plans come from a small parser of our own, not from the engine's syntax tree. With the tree, every field that the fast path does
  not implement would have to be checked for absence, and a missed one would be a silently ignored clause. The parser must consume
  every token.
- Any error or doubt before a request is sent hands the statement to the engine. Error messages, privilege errors and the refresh
  of a stale catalog therefore exist once.
- A plan is valid for one catalog version, and grants are part of the catalog. Any DDL thus rebuilds all plans on their next use,
  which is simpler than tracking dependencies.
- Eviction is arbitrary, within 8 MiB. The first version weighed a plan by the length of its text, which says nothing about
  `SELECT *` on a wide table.

## What the cache gains alone

`hotsplit bench flash-sale --rate 8000` (3 s after the warm-up, answers checked) against a router on one core of an AMD EPYC virtual
machine, with the same listener on both sides. Router CPU in µs for each request of 1.9 statements, three alternating runs:

| Path | Prepared | Text | Requests/s served | Point-read p99, ms |
|---|---|---|---|---|
| Cached plans | 89, 84, 80 | 89, 90, 82 | all | 2.9-11.4 |
| Engine only | 137, 149, 144 | 125, 175, 133 | 5,700-7,900 | 229-1,229 |

The engine saturates the core at this rate. Saturation lowers the cost of a request, because system calls are batched, so the fair
comparison is with a saturated cached router: one run each at an offered 22,000 requests/s gave 59 µs prepared (16,900 requests/s) and
54 µs text (18,600). The cache thus gains a factor of about 2.4, not the expected ten. The engine that was built is much lighter than
the prototype's (see [sql-engine.md](sql-engine.md)), and both paths pay the same kernel time.

Text costs no more than prepared, within the noise.

## Distance to the floor

The saturated router spends 28-31 µs a statement. The target was 13 µs plus the key-value client, and it is missed on this machine.
The prepared profile:

| Part | Share | µs a statement |
|---|---|---|
| `write` to the client, which on loopback includes waking it on another core | 37% | 11.5 |
| Reads from the client, with the poller | 17% | 5.3 |
| Parameters, plan, row encoding, result packets, metrics | about 21% | 6.5 |
| Key-value client and transport | about 18% | 5.5 |
| Scheduler and the rest | about 7% | 2 |

No function of ours takes over 2% by itself. The largest remaining gain is fewer round trips: an order sent as one multi-statement
query needs one read and one write instead of four.

## Garbage collection

The guess was that a live heap of a few megabytes would make the collector run constantly.

| Setting | Outcome |
|---|---|
| `GOGC=400` | Dropped without timing: it multiplies the memory of large statements too |
| A 32 MiB ballast | 94, 89, 84 µs a request at 8,000 requests/s; 5 collections a run; 55-59 MB of private memory |
| Go's default, chosen | 85, 78, 86 µs; 11-12 collections a run; 30-39 MB |

At this rate tuning does not pay in CPU time; [a busy router](router-cpu.md) now collects less often, for its latency. It returns its free memory once it goes idle. A new idle router
has 39-40 MB resident, of which 9 MB is private and the rest is the executable, shared by all nodes on a machine. Twelve seconds
after a load it has 20 MB of private memory and 53 MB resident.

## Keeping the paths equal

`TestCachedPlansMatchTheEngine` runs one script with and without the cache and compares all that the `mariadb` client prints, column
metadata included. It found missing summaries and warnings for multi-row inserts. Two cases were handed to the engine as it gained
rules: an autocommit `FOR UPDATE` scan, which the engine validates, and `REPLACE` with a generated id, which could overwrite a row
that another router had stored under that id.
