# A large query of several sellers got 1213 beside bulk inserts of others

**Found by** a model that did not write the code, which repeated the [single seller's case](large_query_fails_beside_bulk_inserts.md) with an `IN` list.

**Cause.** A partition was told one range, from the query's first seller in it to its last, which covers the sellers between them.

**Fix.** It gets each range. A query that pins whole table groups, such as a [large join](large_join_waits_for_other_sellers.md), still waits for all their commits.

**Test.** `TestPinWaitsOnlyForPreparedWritesOfItsKeys` in `store`.
