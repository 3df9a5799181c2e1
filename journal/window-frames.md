# Window frames and ROLLUP

Reports got error 1235 for any frame but the running one, and for `WITH ROLLUP`.

## Moving frames

| Option | Time for a frame of w rows | Result |
|---|---|---|
| Aggregate each frame again, as MySQL does for `MIN`, `MAX` and doubles | n·w | MySQL 8.4 took 2.2 s for `MAX` over 1,000 of 10,000 rows, and passed a 12 s limit at 1,000,000 |
| Subtract the row that leaves | n | Impossible for `MIN`. A sum of doubles keeps the rounding error of a value that has left. Not built |
| A segment tree | n log n | Needs 2n accumulators for the narrowest frame too. Not built |
| A queue of two stacks with merged suffixes | n | Chosen: one `merge` for each aggregate, and memory in proportion to w |

A merge adds doubles in another order than MySQL. At first only frames of up to 128 rows were therefore added from first to last, and wider
ones differed in the last digits, or wholly after a cancellation. Refusing them would have made acceptance depend on the data. Now every
frame of doubles is added in order, from a queue of 9 bytes a row. That costs n·w, as in MySQL; single runs on a busy machine:

| Function and frame | Rows | hotsplit | MySQL 8.4 |
|---|---|---|---|
| `SUM`; `STD`, 1,000 rows | 10,000 | 0.10 s; 0.20 s | 0.92 s; 1.11 s |
| The same | 100,000 | 0.45 s; 1.71 s | Not run |
| `SUM`, to the end of the partition | 100,000 | 5.1 s | Not run |

The test for this found that MySQL rounds the quotient in `SUM(a / b) OVER w`, unless it is constant or has an aggregate. It also rounds
the quotient in `SUM(SUM(a) + a / b) OVER w` and in `SUM(a) OVER w * (a / b)`. One rule explains all three: in a block with a window, it stores each
largest operand without an aggregate or window function in a temporary table. `scalar.FindWindowInputs` follows that rule.

These are single runs of one partition of a window, with a cluster on four CPUs of a machine with a load average above 100. They show growth, not speed.

| Function and frame | 10,000 rows | 1,000,000 rows |
|---|---|---|
| `ROW_NUMBER`, which is the scan and the sort | 0.03 s | 3.7 s |
| `SUM` of decimals, 10 rows | 0.06 s | 5.7 s; 8.6 s in another run |
| `SUM` of decimals, a tenth of the rows | 0.04 s | 5.9 s |
| `MAX`, a tenth of the rows | 0.04 s | 5.8 s |
| `AVG`, a `RANGE` of 10,080 rows | 0.05 s | 8.7 s |
| `SUM` of doubles, 128 rows | 0.07 s | 8.8 s |

The sort was `slices.SortStableFunc`, whose moves grow with n log² n. It is now a merge sort with a buffer. `ROW_NUMBER` took 5.5 s before, but the load differed too.

A frame that ends with the partition keeps an accumulator of 112 bytes for each row. At 1,000,000 rows in one partition that passes the
statement's 256 MiB, and gets 3170. Merging the suffixes in place halved that memory, which was not enough.

## Where MySQL 8.4.2 is wrong

The generator in `test/conformance/reports_test.go` and the scripts found these. hotsplit follows the definition.

- `MIN(c) OVER (ORDER BY c DESC, id ...)` returns the last value of the frame, even if that is NULL.
- A `RANGE` bound never moves backwards. With `INTERVAL 1 MONTH FOLLOWING` it must: January 31 at 01:00 reaches less far than January 30 at 23:00.

## ROLLUP

Each group points to the group with one key fewer, and a row is added along that chain. Merging finished groups would save the
additions, but not work for `DISTINCT` or `GROUP_CONCAT`. The stores' partial aggregates still apply. `GROUP BY` is compiled before the select
list, so that each equal subexpression becomes a reference that is NULL in the added rows. The first guess, that a constant key stands only for its own select item,
was wrong: MySQL replaces every equal constant. Such a key is refused.
