# A store exceeded its limit of open files

- **Found by:** A model that did not write the code, by reading.
- **Symptom:** With a hard limit of 200 descriptors, a store exited with "too many open files" after 230 MB.
- **Cause:** It kept up to 16,384 table files open, whatever the limit.
- **Fix:** Table files take at most half of the limit. The same load of 250 MB then passed.
- **Test:** `TestOpenTablesStayBelowTheDescriptorLimit` in `internal/kv/store` covers only the calculation.
