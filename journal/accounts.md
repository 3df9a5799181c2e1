# Accounts

## Problem

go-mysql-server ran the account statements and defined their encoding. It loads a grant under the spelling that was stored but
removes it under the lower-case one, so `REVOKE` on `Sales.*` did nothing. It looks accounts up as a login does, so
`DROP USER u@localhost` dropped `u@'%'`. Each reported success.

## Options

| Option | Result |
|---|---|
| Normalize names before calling the library | Fixes one of the six known faults. Not built |
| Own parser, model and encoding | Chosen. About 1,600 lines |

For a rolling upgrade:

| Option | Result |
|---|---|
| Write the new format at once | Old routers cannot decode it and deny all access |
| Store both formats | An old router changes only its own, and the two disagree about a revocation |
| Refuse account changes until the cluster version is 2 | Safe, but a leaked password could not be changed during an upgrade |
| One value, in the old format until version 2 | Chosen. Written with lower-case names, it is enforced correctly by old routers too |

Migration keeps exactly the grants that were in effect, the wrongly kept ones included: nothing records that a `REVOKE` was attempted.

A change used to reach the other routers some milliseconds after it returned. The controller now waits until as many routers watch with
the new catalog as watched before. The comparison test changes accounts on one router and probes the other without any wait.

## What the comparison with MySQL 8.4 found

The first run of 16 seeds failed 14 times. Ours: an upsert could read a column without `SELECT`; granting a role again cleared its admin
option; `REVOKE ALL ON *.*` needs `CREATE USER`, not the privileges. The rest was behaviour of MySQL that was not copied, and the
test avoids it:

- `u@localhost` gets the database grants of `u@'%'`.
- With `DELETE` on a database and `SELECT` on its table, `DELETE ... WHERE` is denied.
- `REVOKE ALL PRIVILEGES, GRANT OPTION FROM a, b` succeeds although `a` does not exist.
- After `RENAME USER`, logins rank the account by its old host until `FLUSH PRIVILEGES`.
