# The wrong answers of f897b38, and the test of each

A review of f897b38 listed lost writes, wrong answers and wrong access. Each row was checked again after the fixes. All tests of
SQL and accounts below run on a cluster, except those of package `accounts`. The audit found four constructs that only a random
grammar reached, so that a default run could miss them; they are now in `values.txt` too.

## Replication

| Defect | Test |
|---|---|
| The last survivor's old disk | `test/operations`: `TestDiskOfTheLastSurvivorLosesNoOrder` |
| A disk from replication factor 1 | `TestDiskFromReplicationFactorOneLosesNoOrder` |
| The first controller's disk | `TestDiskOfASoleControllerUndoesNothing` |
| A sole copy with a changed byte | `TestSoleCopyWithAChangedByteServesNothing` |
| An unknown command | `kv/store`: `TestUnknownCommandIsNeverApplied` |
| Planted safety bugs, the replica's own pre-vote, `StepDownOnRemoval` | See [safety-scripts.md](safety-scripts.md) |

## SQL

`values.txt` is a script of `sqlengine`'s `TestScripts`. Tests whose names end in `MatchMySQL` are in `test/conformance`.

| Defect | Test |
|---|---|
| ISO 8601 and invalid date bounds, UTC offsets, repeated hours, quotients, casts, hexadecimal literals, JSON, `LEAST`, `PI`, hot values of mixed width | `values.txt`; all but the last also in `test/valuesweep` |
| `DATE_FORMAT` with `%y`; a time converted to a datetime | `test/valuesweep` |
| `FOUND_ROWS`, `GROUP_CONCAT` sort keys, `HAVING` aliases, `IN ((SELECT))`, outer aggregates | `TestQueryStructuresMatchMySQL` |
| `EXECUTE` after `USE`, `CREATE TABLE IF NOT EXISTS`, `LAST_INSERT_ID` within a statement | `TestSessionStatementsMatchMySQL` |
| `SET TRANSACTION` outlives its transaction | The same, and `test/clients`: `TestSetTransactionEndsWithOneTransaction` |
| An upsert's insert id; its `SELECT`'s columns | `TestInsertIDsMatchMySQL`, `TestConcurrentUpsertsReportTheDuplicateID` |
| Paging in a transaction after a split | `TestPagingTransactionCommitsAfterSplit` |
| `gbk` and `latin1` logins | `TestLoginCharacterSets` |
| `KILL` through another router | `TestKillThroughAnotherRouter` |
| 1205 after an implicit commit | `sqlengine`: `TestErrorAfterImplicitCommitIsNotRetryable` |
| `max_execution_time` and its hint | `TestTimeoutAndKillEndQueriesThatWaitForStores` |
| Ambiguous columns; row subqueries, `ANY`, an alias in a subquery | `values.txt`, `TestQueryStructuresMatchMySQL` |
| `WEEKOFYEAR`, `STDDEV`, `JSON_OBJECT(TRUE, 1)`, `REGEXP_LIKE`, `CRC32` | `values.txt` |
| `LOAD DATA` headings and CR line ends | `sqlengine`: `TestEngine/LoadData` |

## Accounts

`TestAccountStatementsMatchMySQL` generates each of the statements below and compares what each user can then do.

| Defect | Test |
|---|---|
| `REVOKE` with upper-case names, of `ALL PRIVILEGES, GRANT OPTION`, or of a database's last privilege | `accounts`: `TestRevokeRemovesExactlyTheNamedGrants` |
| `ALTER USER u`; `GRANT` or `DROP USER` for another host | `accounts`: `TestStatementsNameAccountsExactly` |
| A stored `root` without a password, off loopback | `test/clients`: `TestProtectedRouterNeverServesRootWithoutPassword` |
| The mode of `tables/` | `TestTableFilesArePrivate` |
