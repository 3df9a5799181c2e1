# A file of over 4 GiB ends the feed

- **Found by:** A model that did not write the code, by reading `endEvent`. A second way is known as `wide_table_maps_overflow_binlog_file`.
- **Symptom:** A large transaction of rows with a long default, or a backlog of a table with a long `ENUM`, gave every consumer 1236.
- **Cause:** An event's position has 32 bits.
- **Fix:** The later events of the file all report the highest position.
- **Failed attempts:** None. Wrapping around, as MySQL does, was rejected by reasoning: a consumer could continue from an earlier event.
- **Cost:** A consumer without GTIDs that stops in that part of the file must continue from an earlier position.
- **Tests:** `TestEventsPast4GiBReportTheHighestPosition`.
