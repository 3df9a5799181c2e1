# Lists from a view of the newest rows

## Problem

On [300 stores](where-the-time-goes.md#300-stores-again) the hot seller's lists were the longest requests of nearly every phase. A list waited for the running round and then for two of its own,
each as long as the slowest piece, and a new leader of any piece restarted it. On 51 stores, lists took up to 6 s while one piece's store was starved. Each round also scanned every piece again.

## Options

| Option | Verdict |
|---|---|
| One round for each list | Impossible without trusting clocks. The list must show each piece's writes up to its answer, since any may have been acknowledged. A piece that answered earlier may since have applied a predecessor of one |
| Writers tell the relay before they are acknowledged | Not built: it adds a round trip and a shared failure to every hot write |
| One message for each store | Not built: 256 pieces on 300 stores share almost no leader |
| A view for each filter and limit | Not built: constants and pages differ from list to list |
| Followers keep the log of changes | Not built: it costs every follower of a hot piece, and needs cursors by applied index |
| **One unfiltered view for each index, with overlapping rounds** | Chosen. A list still needs two answers from most pieces, but only one from the slowest |

## Design

A poll returns a piece's changes since its cursor, its prepared writes, and a *closed timestamp*. The leader takes that from its clock before it confirms its leadership, so neither it nor a successor
applies a write below it later. The view queues the changes, and applies them up to the lowest closed timestamp. So it needs only one version of each row.

A list notes the highest timestamp of the writes that each piece had when the first poll after it arrived, and is answered once the view has reached that. An idle seller takes one round.
Rounds start every 0.6 ms for each piece, within 8 to 40 ms, and less often while one is unanswered. So their cost does not depend on the lists' rate.

| Case | Handling |
|---|---|
| A prepared write | It keeps the view back for 250 ms, and then only the lists of its row. Those go to a [group](list-snapshots.md), which resolves old locks |
| A new leader, a split or a merge | That piece alone sends its rows again. The view has no state between its last answer and that load, and skips those timestamps |
| Waves of new leaders | The gaps would cover all timestamps, so the former leader reports the writes in between. It may have applied them after its successor, so they only have bounds |
| A late piece lets the queue fill the memory | The rows move ahead without it, and rounds stop overlapping until it has followed |
| A list needs more rows | The view loads twice those, at most 256 KiB from each piece, and grows with the inserts. Until then a group runs such lists |
| Increments, bulk writes, rarely matching filters | A group runs the list. A view that mostly fails pauses for 2 s |
| A late relay | The router also asks one of its followers, and avoids the first for 10 s if the second wins. Over 8 pieces it starts no rounds of its own |

A query of one list gets no cursors from its relay. They were 7 KB for 256 pieces, and the router made a read of each.

## Each change by itself

The longest list in the simulations of `slow_list_test.go`, in seconds. Later rows include the earlier changes.

| | One of 6 stores answers after 0.9 s | The same with 10 transfers in 3 s | 0.1 s, and 100 transfers |
|---|---|---|---|
| Before | Not measured | Failed in 12 of 12 seeds | Over 2 |
| Views, with 62 KB for their rows | 2.0 to 2.9 | Failed in 5 of 6 | 1.9 to 2.8 |
| With 1 MiB | 1.3 | Failed in 1 of 6 | 1.1 to 2.8 |
| A group's list that loses a cursor moves to a view | | Failed in 1 of 6 | 0.5 to 1.3 |
| Writes after a poll's arrival delay no list; late relays | 1.1 to 1.8 | Failed in 1 of 12 | 0.9 to 1.6 |
| The former leader fills the gap | | 2.1 to 3.1; none of 12 failed | 0.5 to 1.0 |

When the relay's zone falls silent, the longest list takes 0.10 to 0.24 s more than the longest point read, in 16 runs with 8 and 40 pieces.

## Cost

Four stores on three CPUs of a shared machine, with 1,000 orders/s and lists of 20 rows, all of one seller. Three alternate runs each; the host's noise moves the CPU time by about 20%.
Reads are the stores' total, less one for each order.

| Pieces | Routers, lists/s | Reads for a list, before | After | CPU µs a request, before | After | List p99, ms, before | After |
|---|---|---|---|---|---|---|---|
| 1 | 2, 1,000 | 1.1, 1.0, 1.0 | 1.1, 1.1, 1.0 | 433, 536, 561 | 519, 491, 543 | 3, 3, 4 | 3, 3, 3 |
| 8 | 2, 1,000 | 2.1, 2.4, 2.2 | 2.1, 2.1, 2.0 | 777, 825, 839 | 734, 877, 846 | 101, 39, 42 | 29, 36, 42 |
| 32 | 2, 1,000 | 7.4, 5.5, 6.0 | 5.3, 5.2, 5.1 | 799, 882, 843 | 971, 955, 775 | 61, 49, 52 | 56, 50, 31 |
| 128 | 2, 1,000 | 14, 12, 10 | 5.0, 11, 4.8 | 1,028, 1,102, 1,146 | 996, 1,065, 1,038 | 75, 141, 242 | 99, 174, 109 |
| 8 | 16, 300 | 8.9, 8.4, 5.4 | 4.5, 4.4, 3.5 | 1,232, 1,531, 1,326 | 1,498, 1,399, 1,279 | 51, 145, 86 | 279, 38, 98 |
| 32 | 16, 300 | 31, 15, 45 | 10, 48, 14 | 1,701, 1,665, 1,683 | 1,333, 1,774, 1,499 | 713, 174, 160 | 47, 193, 61 |
| 128 | 16, 300 | 49, 49, 44 | 25, 22, 11 | 1,843, 1,830, 1,648 | 1,755, 1,598, 1,319 | 229, 250, 283 | 244, 114, 96 |

So a healthy cluster saves little CPU time up to 32 pieces, and 3 to 20% at 128. There the median list takes 65 to 87 ms, against 33 to 112, because it waits for two rounds that start 40 ms apart.
At 10 lists/s a list takes two reads for each piece up to 32 pieces, as before (one run each).

`step 60000` with 10% lists, on twelve stores of an idle machine, **missed in all three runs, before and after** the first of these changes. The stores spent 1.9 to 2.5 s of 53 in planning list steps
before, and 0.8 to 1.1 s after. But apply took 14 to 18 s and system calls 10 to 11 s. At 214 to 230 µs a request the load needs 13 CPUs of the stores' 12, and at about 200 µs it needs 12 of the routers' 10.
At 45,000/s each build held once in three runs, and the range reads' p99 fell from 352, 154 and 295 ms to 186, 88 and 57.

## Wrong guesses

- We expected the hot seller's lists to limit that step. They were a twentieth of the stores' time.
- Starting again when the queue was full never let a view catch up with a slow piece.
- The rate from which a router keeps its own view first fell with the pieces instead of rising. Sixteen routers then made 110 to 145 reads for a list of 128 pieces.
- A relay first started a view for every range, which would have given lists with different bounds separate rounds. A seller's table now has at most four.
- The runs above had 0.4 ms for each piece. `TestWideListsShareTheirReads` then failed one of ten new seeds, with the reads of two views.

## Planted bugs

Failed runs of six seeds in each of `TestViewsUnderRandomFaults` and `TestViewsDuringTransfers`:

| Bug | Failed of 12 | A unit test fails |
|---|---|---|
| Answer before the view has reached the list's timestamp | 12 | Yes |
| Apply changes above the view's timestamp | 12 | Yes |
| Ignore prepared writes | 11 | Yes |
| Ignore writes whose bounds enclose the timestamp | 6 | Yes |
| Ignore the gap before a load | 12 | No |
| Drop the former leader's writes | 6 | No |

## What remains

- [Late lists multiplied the views](bugs/late_wide_lists_multiply_reads.md), and lists [failed beside a slow store and transfers](bugs/wide_list_fails_beside_slow_store_and_transfers.md). Both were fixed later.
- A list needs an instant at which all pieces have a leader. Failovers that overlap add up.
- At hundreds of writes a second on each piece, the former leader's bounds cover most of a gap. A wave of moves can then delay lists until it ends. That was not measured.
- `list_orders_unrelated_writes_by_clocks` [has no fix without a hold](consistent-queries.md#lists-without-commits-or-locks): a view also picks one position in each piece, and no node knows the order of such writes.
- A limit of 250 ms narrowed `list_misorders_commit_of_deposed_leader`. [A confirmation](bugs/list_misorders_commit_of_deposed_leader.md) later ended it.
- `list_outlasts_timeout` stays. A list that bulk writes or increments starve, or one below cluster version 5, must either fail because its rows change or [wait for a snapshot](bugs/list_outlasts_timeout.md).
