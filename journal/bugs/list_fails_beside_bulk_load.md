# A list of unchanged rows failed beside a bulk load

**Found by** a model that did not write the code, with 12 clients that insert 3,000 items at a time for a seller with 16 pieces, beside a list of its orders.

**Symptom.** 4 of 11 lists got 1213, although nobody wrote an order.

**Cause.** All tables of a partition share one log of changes, so some piece lost the list's cursor in every round. A hold covers only the listed table,
and the timeout of a list's rounds did not lead to the snapshot of last resort.

**Fix.** For each listed table, the log knows the position after the last write that it has discarded. A cursor from there on stays valid, and the
store says that it cannot name the writers of other tables. An autocommit list that has seen changes and reaches its timeout runs on a snapshot.

**Result.** One run each on 5 busy CPUs: 0 of 122 lists failed, with 2 rounds each; the median fell from 1.69 s to 0.08 s.

**Cost.** A write compares its key with each listed table of its partition. Under that load, a list of the loaded table itself takes about 1 s,
and one with a subquery up to 2.4 s, because the check of its other reads still loses its cursor. None of 40 such lists failed.

**Tests.** `TestListStepLosesCursorOnlyByWritesOfItsTable` in `statemachine`; `TestListThatWritesDelayUntilTimeoutAsksForSnapshot` in `kvclient`.
