# A refused explicit id raised the AUTO_INCREMENT counter

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** After a duplicate in `UPDATE t SET id = 2147483647, code = 1`, or in an insert with that id before a generated one, every insert got 1467.
- **Cause:** The counter passed the value before the transaction had accepted the row.
- **Fix:** An update raises the counter after its rows are accepted, and before the commit. An insert must raise it before it generates later values, so it predicts its duplicates and leaves their values out. After a wrong prediction it writes the rows again.
- **Cost:** One more read of each unique key for an insert that mixes generated ids with explicit ones far above the counter.
- **Test:** `TestRefusedUpdateKeepsCounter` in `test/conformance`, with five statements that must raise the counter.
