# mysql2 keeps sending UTF-8 after SET NAMES binary (open)

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4.2 and earlier builds.
- **Symptom:** `é` becomes two characters in a `latin1` column. In MySQL and 55885d9 it stays one.
- **Cause:** MySQL reports `character_set_client` by session state tracking, and mysql2 then encodes strings as latin1. hotsplit has no such tracking. Since [the fix for binary dumps](bug-binary_dump_alters_latin1.md), it stores the received bytes, as MySQL does.
- **Test:** `TestNodeMySQL2AfterSetNamesBinary` in `test/clients` is expected to fail.

None of these options was built:

| Option | Drawback |
|---|---|
| Undo that fix | Binary dumps are altered silently again, which is worse |
| Refuse such bytes, or read them as UTF-8 | A binary dump has the same statement and bytes for a value that is two characters |
| Offer `CLIENT_SESSION_TRACK` | This is the real fix. Drivers may then rely on reports of the database and of other variables, so it needs all of them |
