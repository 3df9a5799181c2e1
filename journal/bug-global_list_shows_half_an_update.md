# A list through a global index shows half of an UPDATE (open)

**Found by** a model that did not write the code, with two writers beside lists. 4 of 1,736 lists showed it, and none of 1,666 through a local index. 55885d9 has it too.

**Symptom.** During the list, one transaction inserts a row, and a second updates a column that the index lacks in that row and in a listed one. The list has only the listed one, updated.

**Cause.** The rows are read after the entries. The query asks whether the writer of an omitted entry wrote a row that it read. The second transaction wrote no entry, so nothing links it to the first.

**Fix.** Not tried yet. The check could also cover the writers of the omitted entries' rows; a join would need the same for rows that it never looked up.

**Test.** `TestListWithLookupsShowsWholeUpdates` in `kvclient`, as a known issue.
