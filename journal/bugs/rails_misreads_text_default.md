# Rails reads a TEXT default without its first and last character

- **Found by:** A model that did not write the code, running Rails migrations against the binary.
- **Symptom:** With `t.text :note, default: "pending"`, `Order.new.note` was `endin`, and `change_column_null` stored that default. A JSON default `{}` became a JSON string, and a BLOB default `a` the text `0x61`. 55885d9 does the same.
- **Cause:** MySQL has no literal default for these types. Active Record 6.1 takes one of a `TEXT` column without `DEFAULT_GENERATED` for MariaDB's, and strips its quotes. hotsplit showed none.
- **First attempt, undone:** `SHOW COLUMNS` quoted a `TEXT` literal, which made Rails right. Another model showed that Knex's `renameColumn` adds its own quotes, and then stored `'` for an empty default (`knex_rename_corrupts_default`). Without quotes for an empty default, Rails raises `NoMethodError`.
- **Second attempt, undone:** The parser refused doubled quotes. A third model found defaults that it missed, such as `'N'`, and valid DDL that it refused (`knex_rename_guard_misclassifies_defaults`). Knex renamed 2 of 56 columns correctly, instead of 39.
- **Fix:** The metadata shows a default of these types as MySQL 8.4 shows `DEFAULT ('pending')`: `_utf8mb4\'pending\'` with `DEFAULT_GENERATED`, or hexadecimal for a `BLOB`. Knex, TypeORM and Sequelize repeat that text as a literal, which MySQL refuses with 1101. Unlike MariaDB's quotes, this form survives their quoting, so hotsplit reads the original string from it. A literal with the text of the column's other default expression gets 1101, or 1067 if it is not the JSON that the column needs.
- **Not copied:** MySQL encodes non-ASCII characters twice there. An empty `BLOB` default stays an empty literal, which all frameworks handled.
- **Measured:** 13 defaults in six operations: Rails' `change_column_null` and schema dump and load, and a rename in Knex, Sequelize, TypeORM and Django.

  | Server | Kept | Error | Dropped | Wrong default |
  |---|---|---|---|---|
  | MySQL 8.4 | 16 | 41 | 21 | 0 |
  | Before | 34 | 10 | 11 | 23 |
  | After | 38 | 20 | 20 | 0 |

- **Cost:** Rails now behaves as on MySQL: a new model has `nil` until it is reloaded, `change_column_null` omits the default, and a dumped schema with a string default of these types gets 1064 when loaded. For `JSON` that was a regression, and is undone (`rails_loses_json_default`). Sequelize's `renameColumn` also omits the default on both servers.
- **Tests:** `large_object_defaults.sql` in `test/conformance`; `quoted_defaults.txt` in `sqlengine`.
