# Error 1062 removed the validation of unrelated scans

**Found by** a model that did not write the code, by reading the exception for "find or create".

**Symptom.** A transaction saw no paid order, then a paid one, got 1062 for another order, and committed.

**Cause.** Any empty scan whose hash span had the duplicate lost its check.

**Fix.** The router reads the duplicate row, and drops only the checks whose range and filter select it or one of its global index entries.

**Cost.** One more read for a duplicate in a unique index, if the transaction has an empty scan.

**Test.** `test/rowlocks/testdata/hotsplit/duplicates.txt`.
