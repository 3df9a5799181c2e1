# A repeated search read its own LAST_INSERT_ID

- **Found by:** A model that did not write the code, reading the search of large writes.
- **Symptom:** `UPDATE ... WHERE id > LAST_INSERT_ID() AND LAST_INSERT_ID(id) LIMIT 10` over 270,000 keys changed 0 rows instead of 3. 55885d9 changed 3.
- **Cause:** `findMatches` repeats a large search, and the second attempt read the value that the first had assigned.
- **Fix:** A repeated search that assigns and reads the value gets 1235. [The parser now refuses](set_reads_final_insert_id.md) every such search.
- **Test:** `TestRepeatedSearchRefusesOrderDependentInsertID` in `sqlengine`.
