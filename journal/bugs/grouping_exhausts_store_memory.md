# A repeated GROUP BY column exhausted the stores' memory

- **Found by:** A model that did not write the code, looking for SQL that exceeds `--memory`.
- **Symptom:** `GROUP BY s, s, ...` with 2,000 repeats, on 20 rows of 900 KB, took stores with `--memory 384MiB` to between 860 and 1,314 MiB. 55885d9 does the same.
- **Cause:** A store built each group's key from every listed column before it counted the bytes.
- **Fix:** It drops repeated columns, which bounds the key by the row. That also covers requests of old routers.
- **Test:** `TestRepeatedGroupColumnsTakeNoMemory` in `statemachine`.
