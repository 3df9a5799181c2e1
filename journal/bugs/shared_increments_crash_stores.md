# Shared increments put every store in a crash loop

Found by a model that did not write the code, which watched the memory of real stores under large transactions.

**Symptom.** Four transactions decremented the same 3,000 rows and committed together. All stores passed 2 GiB, and did so again at every replay.

**Cause.** A resolved increment passes its row to another member of the batch. For each row, `finishIncrement` cloned that member's whole fragment and
added its encoding to the Pebble batch, so one entry wrote rows times fragment size.

**Fix.** A run copies a fragment at its first change, and encodes it once, when the run is committed. The stored bytes are the same, so old entries
replay. Three stores of 55885d9 in that loop started on the fixed binary, peaked at 165 MiB and had all four decrements of all 6,000 rows.

**Cost.** None measured.

**Test.** `TestResolutionOfSharedIncrementsIsLinear`.
