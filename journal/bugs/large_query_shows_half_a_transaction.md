# A large autocommit query was no snapshot

**Found** by a model that did not write the code, which summed 60,000 balances beside transfers. The docs had it as a limit.

**Symptom.** 6 and 9 of 15 totals had never existed. The only sign was warning 1105, which drivers do not show.

**Cause.** Rows have no versions. Beyond 20,000 keys a query gave up validation and streamed.

**Fix.** Such a query runs again on Pebble snapshots of its partitions; docs/queries.md has the steps. The choices:

| Question | Chosen | Rejected |
|---|---|---|
| Whom to pause | The query's partitions | The backup's pause, which stops whole stores |
| What proves the instant | Two rounds of linearizable requests with equal change indexes | The pause itself, which a new leader or a timer can end unnoticed |
| Prepared transactions | Wait until there are none. The hold lets pass what started no later than the newest one seen | Asking their primaries: a missing record means both "undecided" and "forgotten", and committed increments that a batch still carries would need an overlay on every iterator |
| Which partitions | Those of the scans seen, a further table group after each miss, and all possible ones before the first row is sent | All of every table from the start, which would pause 60,000 partitions for one seller's report |
| A store fails | Followers pin the same index before the hold ends; an unchanged replica can be pinned later | A log entry for each pin |

The list hold exempts transactions by the holder's clock. That would deadlock here: one that starts while the first round is on its way
prepares in one partition and is held in the next.

**A mistake on the way.** `time.Until` of a zero time, minus a second, overflowed to a positive debt, so no hold ever started. The unit test of the bound caught it.

**Cost.** The first 20,000 keys are read twice, and writes to the partitions wait for a few rounds. Eight clients transferred between 40,000 rows
for 10 s beside looping `SUM` queries, on a machine with 2.5 runnable threads for each CPU, one run each. No request failed and no sum was wrong:

| Partitions | Looping queries | Transfers | Longest transfer | Sums | Longest sum |
|---|---|---|---|---|---|
| 16 | 0, 1, 8 | 2,726; 1,524; 1,778 | 0.10; 0.16; 0.30 s | 0; 67; 299 | 1.1 s |
| 1,024 | 0, 1, 8 | 3,490; 1,854; 1,785 | 0.16; 0.25; 0.63 s | 0; 34; 48 | 3.5 s |

These runs do not separate the holds from the queries' CPU time. Tens of thousands of written partitions were not measured: if the rounds take
longer than the longest hold, the query gets 1213.

**Tests.** `TestLargeQueryIsASnapshot` (a sum of -45 at 55885d9), `TestStreamedSnapshotOutlastsChangesAndAStore`, `TestSnapshotHoldsAreBounded`,
`TestQueryPinsAreBoundedAndExpire`. `TestQueryAboveValidationLimitReturnsEachRowOnce` now expects no warning.
