# An UPDATE with a long IN list got 1197

**Found by** a model that did not write the code, which tried to break the [budget of a commit](apply_memory_unbounded.md).

**Symptom.** 500 UUIDs over 60,000 rows were refused, and had worked at 55885d9.

**Cause.** Each literal counted with its text for each row that the commit validated.

**Fix.** A literal counts 4 bytes and 1/64 of its text. That alone let the statement pass in 1.8 s, but 900 UUIDs outlasted the timeout. So in a validated
scan the router evaluates conditions beyond 256 values. Now 500 UUIDs take 0.2 s, and 0.4 s over 240,000 rows.

**Cost.** Such a transaction reads the rows that the list rejects, and depends on them. A [binary search](long_in_list_conflicts_with_other_rows.md) has
since returned lists of constants to the stores.

**Not covered.** An `INSERT IGNORE` over 800 MB of existing rows takes 0.4 to 0.9 s on idle stores, and got 1180 on starved ones, as at 55885d9. That has
[its own fix](bulk_write_of_large_rows_times_out.md).

**Tests.** `TestShortConstantsCountWithoutTheirText`, `TestWriteWithLongListStaysWithinReadLimit`.
