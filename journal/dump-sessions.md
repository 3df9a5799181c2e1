# Errors that dump tools ignore

## Problem

MySQL answers `SHOW TABLES` and `information_schema` from memory, so mysqldump, mariadb-dump and mydumper ignore many of their errors. Here a fault can fail them,
and the tools exited with 0 and an empty or mixed dump. A test fails each statement of each tool in turn, and requires an exact dump or another exit status.

## Options

| Option | Verdict |
|---|---|
| Answer from the cached catalog | It may omit a table, or show one to a revoked account |
| Close the connection | It releases mydumper's lock while its workers start, and a tool that sends nothing more still exits with 0 |
| Fail every later statement of any session | Applications retry after 1213. It is done only for the tables of an aborted consistent snapshot, until `ROLLBACK` |
| Fail every later statement of a recognized tool | Chosen. A tool is recognized by `program_name` or by its first statements. mydumper needs two, because applications send its first too. Errors with which it probes for features do not count |

That alone failed the test in mysqldump's last pass, over the views, where nothing that it checks need follow an error. So a failed session has three exceptions:

| Statement | After an error, mysqldump | Answer |
|---|---|---|
| `SHOW TABLES`, `SHOW DATABASES` | Takes the list for empty | The name `dump_has_failed`, whose dump fails |
| `SET character_set_results` | Skips the view | It runs, and the next statement fails |
| The query of a view's options | Omits its collation | No row, which is fatal |

`SHOW INDEX` and `EXPLAIN` run too, because mydumper crashed at their errors. A lost connection in that pass still goes unnoticed (`disconnected_dump_omits_views`).
No server can fix that: each of those answers needs the connection, and the program ignores its own error. [MySQL 8.4 has the same result](bugs/disconnected_dump_omits_views.md).

Only MySQL's mysqldump sees a database `mysql`. With `--add-drop-database`, a dump by mariadb-dump would replace the target's accounts by that empty database.

## mydumper's connections

Its first connection takes the lock and reads the position, and ignores errors. The workers' snapshots check the [lock's records](table-locks.md), but those vanish with their tables.
So the first connection also holds two named locks, which `GET_LOCK` cannot name: one for its process, and one for that process and its catalog. A worker's snapshot fails if the first is held without the second.
A failed connection keeps only the first. It also breaks its table lock, which needs no controller.
A router that reaches nobody can report nothing. So from cluster version 5, while the feed is on, the workers also require a third lock, which the first connection takes once it has its position.
