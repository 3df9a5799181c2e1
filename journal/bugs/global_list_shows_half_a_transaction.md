# A list through a global index showed half of a transaction

**Found by** a model that did not write the code, with a checker of lists beside inserts and updates, after the [first fix](list_shows_half_a_transaction.md).

**Symptom.** One transaction inserted two rows, and a second changed the indexed column of one of them and of a listed row. 3 of the first 6 lists had that one and lacked the other.

**Cause.** The second transaction replaces the index entry by one with another key. The list took writers only from the keys that it watched, so it never learned of the first.

**Fix.** Whoever wrote a key before a shown transaction is shown too, whether or not that key is watched.

**What remains.** If the second transaction changes only columns that the index lacks, the list could still show it without the first. That was fixed later: see [half an update](global_list_shows_half_an_update.md).

**Test.** `TestListShowsWriterOfKeyThatAShownWriterReplaced` in `kvclient`.
