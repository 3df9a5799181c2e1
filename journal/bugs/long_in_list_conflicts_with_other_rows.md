# A write with an IN list of over 256 values conflicted with unlisted rows

**Found by** a model that did not write the code, which tried to break the [fix for long lists](long_list_exceeds_read_limit.md). No release had the bug.

**Symptom.** `UPDATE ... WHERE seller_id = 1 AND tracking IN (300 values)` locked all rows of the seller, and got 1213 beside any insert.

**Cause.** The router evaluated the list, but the stores' filter decides which rows are locked and validated.

**Fix.** If a validated filter exceeds 256 values, the router sorts each `column IN (constants)` and compiles it to a binary search of `IF`, `<` and
lists of at most 32 values. Stores of every version know these operators, so neither the log format nor the accounting changes.

**Cost.** The commit evaluates such lists again. On a heavily loaded machine 1,500 UUIDs took 0.7 s over 60,000 rows and 2.4 s over 240,000. The column's
text counts up to 7 times against the read limit, so about 130 MB of it in one scan get 1197. The code is a few percent longer.

**Not covered.** Other conditions of over 256 values, such as `expression IN (...)` or a long `OR`, stay with the router and keep the wider conflicts.

**Tests.** `TestWriteWithLongListIgnoresUnlistedRows`, `TestRewrittenListEqualsOriginal`, `TestListWithoutTotalOrderIsNotRewritten`.
