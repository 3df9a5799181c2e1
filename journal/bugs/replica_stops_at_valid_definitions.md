# More definitions stopped a MySQL replica

**Found by** a model that did not write the code, running unusual definitions beside a MySQL 8.4 replica.

| Definition | MySQL's error | Fix |
|---|---|---|
| A prefix index on a partition column | 6123 | `PARTITION BY KEY` is left to the extension comment, in dumps too |
| A table name of 50 CJK characters | 168, for the partition's file name | The same |
| A view with `LIMIT` in a subquery of `IN`, `ANY` or `ALL` | 1235 | The feed puts that subquery into a derived table |
| A view with a hint for a missing index | 1176 | The feed omits hints |
| A datetime with `Z` in a `CHECK` or a generated column | 1292 | The suffix is omitted in a comparison with a date column, and in a difference of times |
| A generated column before its `TEXT` input with a literal default | 3107 | Refused like other expression defaults; from a dump, the feed omits the default |
| An `ENUM` label of 256 characters | 3505 | Refused like a name that MySQL cannot store |
| Foreign keys named `e` and `é` in one database | 1826 | Refused with that error. The router compares with its catalog, so two concurrent statements can still pass |
| A rename that makes a generated key name longer than 64 characters | 1059 | Refused with that error |
| A literal with `Z` in a date function, a cast, an interval, a conditional, or a comparison with a computed date | 1292 | The suffix is omitted there too |

**Failed attempt.** Removing a hint joined the tokens around it, as in `t USE INDEX (i)WHERE`. The parser's fuzz test found that.

**Open** as `replica_stops_at_rare_definitions`, without an attempt: a `Z` that a rule computes, as with `CONCAT`, or passes to a function of the time of day, where MySQL misreads the `T` too.

**Test.** `TestReplicaFollowsDefinitionsThatMySQLRefusesAsWritten` in `test/changefeed`.
