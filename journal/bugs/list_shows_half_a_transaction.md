# A list of a split seller showed half of a transaction

**Found by** a model that did not write the code, with eight clients that insert pairs of orders beside a list of the newest 20.

**Symptom.** 3 of the first 3 lists had one order of a pair and lacked the other. Unsplit, none of 27,284 did.

**Cause.** A list fixed its keys in round 1, which the pieces answer at different times, and ignored every row that entered later.

**Fix.** Each entry in a leader's log of changes names its writer: the two-phase commit, or the single request. Every round reports the rows
that have entered the range, prepared or applied, and who has written each row. A list counts a writer as shown if it wrote a watched row, or was
applied somewhere while round 1 ran, and watches that writer's other rows too. All other writers are left out whole, so the list still does not
follow a stream of inserts.

The same gap lay between a list and the query's other reads, such as the rows of a global index. The router now asks for the writers that the list
has left out, and then whether one of them wrote what the query read. If that cannot be excluded, the commit of last resort checks the listed range, not only its rows.
That check was [later replaced by a snapshot](global_list_shows_half_an_update.md).

| Option | Why not |
|---|---|
| Watch every row that enters | No round is ever quiet in a sale |
| Ignore only the rows above the first round's highest key | A pair can lie on both sides of it |
| Leave out a transaction that is already visible | Needs the earlier values of its rows |

**What remains.** A list may leave out a concurrent transaction and show a later one. [Consistent queries](../consistent-queries.md#lists-without-commits-or-locks)
explains why excluding that needs a clock or a pause.

**Cost.** Every round asks every piece, and a lost cursor repeats round 1. A list without an earlier round in its group watches all two-phase commits
that round 2 reports, which adds a round or two. A starved list that had to add keys holds all of the seller's writes to its table. A log entry has 8 more bytes.

One run each on 4 CPUs of an overloaded machine, so the sale could not be measured at its peak. `scripts/run-sale.sh` with 3 stores, `--rate 2000 --workload varied
--list-ratio 0.1`, before and after the first commit of the fix; no request failed:

| Seed | List p50 / p99, ms | Server CPU per request, µs |
|---|---|---|
| 1 | 2.9 / 47 → 2.7 / 45 | 982 → 926 |
| 2 | 2.0 / 34 → 2.5 / 45 | 820 → 800 |

Four clients list 20 rows for 5 s, while eight insert pairs by two-phase commit into 16 pieces. Lists with half a pair or an error, and p50 / p99 in ms:

| List | Before | After |
|---|---|---|
| By the primary key | 527 of 527; 38 / 63 | 0 of 386; 51 / 68 |
| By a local index | 433 of 436; 46 / 65 | 0 of 478; 41 / 67 |
| Through a global index that does not cover it | 0 of 792; 24 / 52 | 0 of 339; 52 / 195 |
| Joined with another table group | 57 of 57; 362 / 402 | 0 of 281; 70 / 159 |
| With a filter at the router, over 1,000 rows | 3 of 70; 291 / 363 | 0 of 308; 67 / 90 |

Beside a stream of 5,000-row inserts into 4 pieces, a list by key took 462 ms at the median instead of 202.

**Failed attempts.** Validating a list's rows from its first round counted the added rows as changed, so lists through a global index fell back to
locks (p99 414 ms). Beside the large inserts, 3 of 16 of them got 1213; such a query now ends on a snapshot, which no test forces.

**Tests.** `TestListShowsWholeTransactions`, `TestListDoesNotFollowInserts` and `TestQueryShowsNoWriteOfTransactionThatItsListOmits` in `kvclient`;
`TestListStepNamesCommittedMembersOfBatch` in `statemachine`.
