# Rails reads a TEXT default without its first and last character

- **Found by:** A model that did not write the code, running Rails migrations against the binary.
- **Symptom:** With `t.text :note, default: "pending"`, `Order.new.note` was `endin`, and `change_column_null` stored that default. A JSON default `{}` became a JSON string, and a BLOB default `a` the text `0x61`. 55885d9 does the same.
- **Cause:** MySQL has no literal default for these types. Active Record 6.1 takes one of a `TEXT` column without `DEFAULT_GENERATED` for MariaDB's, and strips its quotes. hotsplit showed none.
- **Fix:** `SHOW COLUMNS` quotes a `TEXT` literal and escapes only its quotes, which is what Rails reverses. `information_schema` still shows the plain text. A non-empty `BLOB` or `JSON` default is shown as an expression with `DEFAULT_GENERATED`.
- **Rejected:** `DEFAULT_GENERATED` for `TEXT` too. Rails reads no value from an expression, so `Order.new.note` would be nil.
- **Cost:** Other clients of `SHOW COLUMNS` also see the quotes.
- **Tests:** `TestRailsMigrationsAndCheckout` in `test/clients`; `large_object_defaults.txt` in `sqlengine`.
