# mysql2 kept sending UTF-8 after SET NAMES binary

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.2 and earlier builds.
- **Symptom:** `é` became two characters in a `latin1` column. In MySQL and 55885d9 it stays one.
- **Cause:** MySQL reports `character_set_client` by session state tracking, and mysql2 then encodes strings as latin1. hotsplit had no such tracking. Since [the fix for binary dumps](binary_dump_alters_latin1.md), it stores the received bytes, as MySQL does.
- **Fix:** The router offers `CLIENT_SESSION_TRACK`. Drivers then rely on all reports, so it sends the database and every variable that `session_track_system_variables` lists.
- **Cost:** After `SET NAMES binary`, mysql2 sends only the low byte of each character, for any column. So it stores `при` in a `utf8mb4` column as `?@8`, as it does in MySQL, while 55885d9 kept that text. The changelog has the upgrade step.
- **Tests:** `TestNodeMySQL2AfterSetNamesBinary` and `TestNodeMySQL2KeepsEmojiAfterSetNamesUTF8` in `test/clients`, `TestSessionStateIsReported` in `sqlengine`, and `TestSessionStateInOKPacket` in `mysqlserver`.

The OK packets of about 85 commands were compared with MySQL's, and so were the results of mysql2, PyMySQL, mysqlclient, Ruby's mysql2, and MariaDB's JDBC driver and client.
Clients without the capability get the same bytes as before. These reports differ on purpose:

| Case | MySQL | hotsplit | Reason |
|---|---|---|---|
| `character_set_client` is `utf8mb3` | `utf8mb3` | `utf8` | mysql2 would send an emoji as two surrogates, and a program that stores it today would fail |
| It is `latin1` or `ascii` | Reported | Not reported | mysql2 would alter non-ASCII text silently, which gets 1235 today |
| A prepared query of another database | The end of the rows repeats the current database | The next OK packet does | The database has not changed |

| Rejected option | Drawback |
|---|---|
| Undo the fix for binary dumps | They are altered silently again |
| Refuse such bytes, or read them as UTF-8 | A binary dump has the same statement and bytes for a value that is two characters |
| Recognize mysql2 by its name, and read its text as UTF-8 | A program for MySQL that sends byte strings after `SET NAMES binary` would still store other bytes |
