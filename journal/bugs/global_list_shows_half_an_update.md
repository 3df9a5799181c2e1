# A list through a global index showed half of an UPDATE

**Found by** a model that did not write the code, with two writers beside lists. 4 of 1,736 lists showed it, and none of 1,666 through a local index. 55885d9 has it too.

**Symptom.** During the list, one transaction inserts a row, and a second updates that row and a listed one. The list has only the listed one, updated.
A covering index showed it if the update left the new row's entry alone, and a join if the update was of the joined table.

**Cause.** A list may omit the first transaction. It completes the second only if that wrote the omitted key itself, and nothing tells which keys
the query would have read after an omitted row.

**Fix.** The shortcut is deleted for these shapes. Only a list of a table's own rows that is the query's last read may omit a transaction. Any other is
validated with its whole range, runs again, and then runs on a snapshot. The router's history of cursors and the check by writers are gone.

| Option | Why not |
|---|---|
| Also check the writers of the omitted entries' rows | Four more rounds, and no answer for joins |
| Mark in each writer's id the tables whose rows it overwrites | Changes every commit, and misses one `INSERT` of items for both orders |
| Lock the listed range | [Blocks the sale](joined_list_blocks_inserts.md) without a bound. Kept only above 512 partitions |

**Failed attempts.** Snapshots had served only long queries. With 32 clients, nearly all lists through a global index failed after 10 s:

- A follower handled `COPY` after the `CLOSE` of a short query, and kept that snapshot for a minute, so the stores reached their limit of 256. They now remember closed ids.
- Before that was found, the first round was made to start no hold, so that a query which one partition refuses does not use up the others' time. It was kept, but not measured alone.

Concurrent queries of a router also share a snapshot now, which lowered the inserts' p99 beside joined lists from 92 to 42 ms.

**Cost.** Six clients insert into a seller with 8 pieces while 32 list it, for 6 s, on 4 CPUs of an overloaded machine; one run each, and no request failed.
Lists, their p50 in ms, and the inserts' p99 in ms:

| List | Before | After |
|---|---|---|
| Plain, whose code is unchanged | 3,969; 27; 19 | 4,432; 21; 14 |
| Joined with an idle table | 3,044; 40; 15 | 978; 171; 42 |
| Joined with a busy row | 539; 374; 23 | 875; 195; 46 |
| Through a global index | 1,816; 82; 31 | 747; 247; 62 |

**What remains.** In a `READ ONLY` transaction, a separate query after a plain list can show a transaction that committed during the list's first round, after one
that the list omits. A joined list that is not the first query [has its own fix](later_joined_list_shows_half_an_update.md).

**Tests.** `TestListWithLookupsShowsWholeUpdates`, `TestCoveringListShowsWholeUpdates`, `TestListJoinedInItsPiecesShowsWholeUpdates` and
`TestConcurrentQueriesShareOnlyCurrentSnapshot` in `txn`; `TestLateRequestDoesNotReopenClosedSnapshot` in `store`.
