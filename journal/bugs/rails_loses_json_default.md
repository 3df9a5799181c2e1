# Rails no longer reads a JSON default

- **Found by:** A model that did not write the code, comparing framework operations on the fix of `rails_misreads_text_default` with 55885d9. No release has the bug.
- **Symptom:** With `t.json :tags, default: []`, `Order.new.tags` was `nil`, `insert_all` of a new model's attributes stored NULL, and the dumped `schema.rb` got 1064.
- **Cause:** That fix showed JSON literals as `DEFAULT_GENERATED` too, which Rails takes for a function. It strips quotes only from `TEXT`.
- **Fix:** A JSON literal is shown as its value again, unlike in MySQL. That alone would restore the wrong defaults of 55885d9: Rails' `change_column_null` sends `[]` back as the JSON string `"[]"`, and Knex and TypeORM repeat the value without escaping it. `MODIFY` and `CHANGE` now refuse both with 1101, and also the quoted hexadecimal text of a `BINARY` or `VARBINARY` default, which MySQL stores. Keeping the current default instead would be wrong for a user who means the new one.
- **Cost:** An intended change from `1` to `"1"` needs parentheses or `SET DEFAULT`.
- **Measured:** 29 defaults in 14 operations of SQL, `mariadb-dump`, Rails, Knex, Sequelize, TypeORM and Django. Every case that kept its default on 55885d9 still does.

  | Server | Kept | Error | Dropped | Wrong value |
  |---|---|---|---|---|
  | 55885d9 | 264 | 21 | 29 | 92 |
  | After | 286 | 67 | 51 | 2 |

- **Not fixed, and the same on MySQL 8.4:** A framework that omits a default from its statement drops it. For `TEXT DEFAULT ''`, Rails raised `NoMethodError` on 55885d9 instead, as on every use of that table. The two wrong values are a `VARBINARY` default's hexadecimal text, which Rails copies into a schema dump or an `INSERT`.
- **Tests:** `TestRailsTextAndJSONDefaults` in `test/clients`; `quoted_defaults.txt` in `sqlengine`. `large_object_defaults.sql` no longer compares a JSON literal's metadata with MySQL's.
