# LOAD DATA dropped a CR behind a variable, and read an empty ENUM member as NULL

- **Found by:** A model that did not write the code, loading files here and on MySQL 8.4.
- **Symptom:** `(id, @v) SET b = @v` lost the final CR of a `BLOB`, without a warning in a short file. So did `\N` before a CR. An empty field was NULL in an `ENUM('a', '')`. A binary first field lost the bytes of a byte order mark.
- **Cause:** [The earlier fix](load_data_strips_carriage_return_of_binary_field.md) took every variable for text, and exempted `\N`. An `ENUM` never counted as able to hold an empty string.
- **Fix:** A variable is binary if an assignment to a binary column reads it outside a subquery and a decoder such as `UNHEX`. `\N` has no exemption. An empty member is stored. An empty field that becomes NULL, and a byte order mark before a binary field, give a warning.
- **Cost:** In a file with mostly LF line ends, `\N` and a CRLF store `N` and a CR in a binary column, as in MySQL.
- **Tests:** `load_data.sql` in `test/conformance/testdata`; `TestLoadCarriageReturnBeforeLineFeed` and `TestLoadWarnsOfAlteredField`.
