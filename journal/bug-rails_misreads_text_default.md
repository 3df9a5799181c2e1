# Rails reads a TEXT default without its first and last character

- **Found by:** A model that did not write the code, running Rails migrations against the binary.
- **Symptom:** With `t.text :note, default: "pending"`, `Order.new.note` was `endin`, and `change_column_null` stored that default. A JSON default `{}` became a JSON string, and a BLOB default `a` the text `0x61`. 55885d9 does the same.
- **Cause:** MySQL has no literal default for these types. Active Record 6.1 takes one of a `TEXT` column without `DEFAULT_GENERATED` for MariaDB's, and strips its quotes. hotsplit showed none.
- **First attempt, undone:** `SHOW COLUMNS` quoted a `TEXT` literal, which made Rails right. Another model showed that Knex's `renameColumn` adds its own quotes, and then stored `'` for an empty default (`knex_rename_corrupts_default`). Without quotes for an empty default, Rails raises `NoMethodError`.
- **Second attempt, undone:** The parser refused doubled quotes. A third model found defaults that it missed, such as `'N'`, and valid DDL that it refused (`knex_rename_guard_misclassifies_defaults`). Knex renamed 2 of 56 columns correctly, instead of 39.
- **Not tried:** `DEFAULT_GENERATED` for a `TEXT` literal, as MySQL shows `DEFAULT ('pending')`. Rails would then read no default.
- **Related:** Sequelize's `renameColumn` omits the default of these types from its statement, which the server cannot tell from an intended removal. Knex and TypeORM store a binary default's hexadecimal text.
- **Test:** `TestTextDefaultAsRailsReadsIt` in `sqlengine`, as a known issue.
