# An unclosed quote in an ignored line swallowed records

- **Found by:** A model that did not write the code, loading random files into MySQL 8.4 and hotsplit.
- **Symptom:** With `IGNORE 1 LINES`, the header `id,"label` and a later field `5"` made all lines up to that field one wrapped heading. They were skipped with one warning.
- **Cause:** Quotes that pair up were taken as proof of a heading.
- **Fix:** If a continuation line has the field count of a record, only the requested lines are ignored, as in MySQL, with a warning. A header that has that count itself, without a separator in a wrapped heading, is still ignored whole.
- **Not decidable:** A title `"Sale` before the record `5",a` has the form of the header `"Product` LF `SKU",Title`. It is read as a header, with a warning.
- **Rejected:** An error, because a title with a stray quote must load.
- **Cost:** A wrapped title whose second line looks like a record is loaded unless `IGNORE` counts that line.
- **Tests:** `TestLoadSavedFiles`, `FuzzSkipUnclosedHeading`, and `load_data.sql` in `test/conformance/testdata`.
