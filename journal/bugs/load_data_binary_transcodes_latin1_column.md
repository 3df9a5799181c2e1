# `LOAD DATA ... CHARACTER SET binary` converted latin1 fields

- **Found by:** A model that did not write the code, by loading generated files into both servers.
- **Symptom:** C3 A9 was stored as E9, and E9 got 1366. Field variables were text.
- **Cause:** A field was binary only for a binary column.
- **Fix:** In such a file, the fields of latin1 columns and of variables are bytes.
- **Cost:** None.
- **Test:** `test/conformance/testdata/load_data.sql`.
