# An unclosed quote in an ignored line swallowed records

- **Found by:** A model that did not write the code, loading random files into MySQL 8.4 and hotsplit.
- **Symptom:** With `IGNORE 1 LINES`, the header `id,"label` and a later field `5"` made all lines up to that field one wrapped heading. They were skipped with one warning.
- **Cause:** Quotes that pair up were taken as proof of a heading.
- **Fix:** If a continuation line has the field count of a record, and `IGNORE` does not count it, the file is refused. A header that has that count itself, without a separator in a wrapped heading, is still ignored whole.
- **Not decidable:** A title `"Sale` before the record `5",a` has the form of the header `"Product` LF `SKU",Title`. It is read as a header, with a warning.
- **Failed attempt:** Loading those lines, as MySQL does. Another model showed that the well-formed header `sku,"Price` LF `(EUR, net)"` then stored a row.
- **Cost:** Such a header needs `IGNORE 2 LINES`. A title's stray quote must be closed if a quote in the data pairs up with it.
- **Tests:** `TestLoadSavedFiles` and `FuzzSkipUnclosedHeading`.
