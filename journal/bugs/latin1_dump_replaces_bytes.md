# A latin1 dump replaced five byte values

- **Found by:** A model that did not write the code, by dumping a latin1 table that holds UTF-8.
- **Symptom:** The bytes 81, 8D, 8F, 90 and 9D came back as `?`, with exit status 0.
- **Cause:** Results had an encoder of their own, for Windows-1252, which leaves those undefined.
- **Fix:** Results use the collation's encoder.
- **Cost:** None.
- **Test:** `test/conformance/testdata/load_data.sql`.
