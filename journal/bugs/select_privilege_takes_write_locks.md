# An account with only SELECT could take exclusive row locks

**Found by** a model that did not write the code, by comparing 1,530 pairs of a statement and a set of grants with MySQL 8.4.

**Symptom.** The account's `SELECT ... FOR UPDATE` succeeded, and another account's `UPDATE` got 1205. MySQL gives 1142.

**Cause.** A query required `SELECT`, whatever its locking clause.

**Fix.** Each table that `FOR UPDATE` locks also needs `UPDATE`, `DELETE` or `LOCK TABLES`. MySQL omits that check in a write, `SET` and `EXPLAIN`.
hotsplit does not, because a subquery there could take the same locks. `FOR SHARE` needs only `SELECT`, as in MySQL.

`SET DEFAULT ROLE ALL TO` another account now needs `CREATE USER`. It had no effect, because all granted roles are active.
[The other differences](statements_need_fewer_privileges.md) of that comparison have their own fix.

**Cost.** An account that relied on this needs a grant before the upgrade. Without `UPDATE`, its locking reads use no template.

**Test.** `TestStatementsNeedMySQLPrivileges` in `sqlengine`.
