# renameColumn of Knex and TypeORM changes a default

- **Found by:** A model that did not write the code, running migrations against the fix of [the Rails bug](bug-rails_misreads_text_default.md).
- **Symptom:** After the rename, `TEXT DEFAULT ''` stored `'`, and `BLOB DEFAULT ''` stored `X'`. `BLOB DEFAULT ('a')` stored the text `0x61`, as it did before that fix.
- **Cause:** Both frameworks put quotes around the default that they read, without escaping it.
- **Fix:** An empty `BLOB` default is shown as an empty string, and any other as `X'61'`, which is a syntax error inside quotes. `information_schema` shows a `JSON` literal without quotes again, and `SHOW COLUMNS` in parentheses. The parser refuses Knex's statement for a `TEXT` default in two pairs of quotes, which was valid for an empty default, a blank one or `#fff`. Changing a `TEXT` or `BLOB` default from `(uuid())` to the literal `'uuid()'` gets 1067.
- **Failed attempt:** An empty `TEXT` default without quotes. Active Record 6.1 then raises `NoMethodError` when it reads the table's columns.
- **Cost:** Knex's `renameColumn` gets 1064 for these defaults, except an empty `BLOB`. `RENAME COLUMN` works.
- **What remains:** Sequelize's `renameColumn` omits the default of these types from its statement, as Rails 6.1 does for an expression. The server cannot distinguish that from an intended removal.
- **Test:** `large_object_defaults.txt` in `sqlengine`.
