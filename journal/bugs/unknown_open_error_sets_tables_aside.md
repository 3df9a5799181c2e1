# An unknown error at open set healthy tables aside

`isDamage` took every Pebble error without an errno for corruption. With a build that only renamed the comparer, all six nodes set their tables aside.

It now needs evidence: Pebble's corruption mark, a missing file, or a contradiction between the tables and the log. The mark alone was not enough,
because Pebble has no error type for a table file of the wrong size, a missing marker or a garbled OPTIONS file. Instead of matching messages, the store opens the tables
again without the OPTIONS files and the size check. If that succeeds, one of those contradicts the MANIFEST, which has checksums.
The MANIFEST does not name the merge operator, so another name in OPTIONS stops the store, even if a flipped bit caused it.

The Raft log already reported only failed checksums and missing records as corrupt, and controllers open their files with the same code.
`TestIntactTablesOfAnotherBuildStopTheStoreUnchanged` covers another comparer, merge operator and format version.
