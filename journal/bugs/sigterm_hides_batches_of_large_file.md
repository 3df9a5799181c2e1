# A stopping router did not report the batches of a large file

**Found by** a model that did not write the code, by sending SIGTERM during a batched `LOAD DATA` of 200 MB at 20 MB/s.

**Symptom.** A broken pipe without the count of the 52,000 rows that were stored.

**Cause.** A client reads no response before it has sent its whole file, and the router closed the socket a second after the interrupt.

**Fix.** A connection that sends a file gets 20 s, which fits the 30 s of the systemd unit. The router also logs the count, for a file that takes longer.

**Cost.** Such a client delays the stop by up to 19 s more.

**Test.** `TestCloseAnswersAfterFileTransfer` in `mysqlserver`.
