# A query took a view's newer rows for one state of a merged partition

- **Found by:** A model that did not write the code, by reading. A model test confirmed it; it was not seen on real processes.
- **Symptom:** A query that read a row and then a list could show a later write in the list without the earlier one of that row.
- **Cause:** A view labelled its rows with the versions of its first answers, though it may answer later. After a merge that its routes lacked, all were the version of the other read, so nothing was validated.
- **Fix:** The list has no single version unless all pieces still have it.
- **Test:** `TestViewOfMergedPiecesIsValidatedWithEarlierRead`.
