# A READ ONLY transaction of one query failed COMMIT while its rows kept changing

**Found by** a model that did not write the code, with lists of several sellers, or joined with a busy row, beside inserts. 47 of 112 commits got 1213.

**Cause.** The [first query](read_only_list_fails_commit.md) was only checked against the logs of changes, and repeated for 1 s. It had none of an autocommit query's last resorts.

**Fix.** It runs through the same function as an autocommit query: a commit, locks or a snapshot. After a snapshot, later reads are validated from the
cursors that the pins return.

**Cost.** That query can lock or hold writers as in autocommit, and a large one reads its first 20,000 keys twice. With 32 clients for 6 s, failed transactions
went from 55 of 145 to 0 of 362 for several sellers, and from 23 of 442 to 0 of 983 for the join; one run each. Such lists of several sellers still slow the inserts
to about 40 a second, as they do in autocommit.

**Tests.** `TestReadOnlyTransactionCommitsQueryOfBusyRows` and `TestReadAfterFirstQueryIsValidatedAtItsSnapshot` in `kvclient`.
