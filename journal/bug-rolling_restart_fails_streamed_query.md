# A rolling restart fails a query that streams throughout it (open)

**Found** by a model that did not write the code, which restarted all stores under a slow export of 60 MB, after one write to its partition.

**Symptom.** Error 1213 after 9,000 of 60,000 rows. 55885d9 completed the export, but [not as a snapshot](bug-large_query_shows_half_a_transaction.md).
That wrong answer is the worse bug, so its fix stays.

**Cause.** A pin is a Pebble snapshot, which no restart survives. Once every replica has restarted, the old rows are gone.

| Option | Why it was not built |
|---|---|
| A stopping store waits for the last copy of a pin | An export can take hours, and a stop has 5 s |
| Save the pin as a Pebble checkpoint, or copy it to the restarted store | Not tried. It needs a second database for each pin, with its own cleanup |

**Test.** `TestStreamedSnapshotBesideARollingRestart` is marked as a known issue. It also checks that no row is wrong.
