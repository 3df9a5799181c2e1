# Waiting schema jobs blocked all others, and revocations kept a slow one from ending

- **Found by:** A model that did not write the code, reading what a job holds while it waits, with scripts on real processes.
- **Symptom:** Beside 17 fills that waited for row locks, `NOT NULL` on 10 rows had not ended after 70 s. One large expression delayed a `CHECK` on 10 rows by 24 s. A `CHECK` of 25 s had not ended after 120 s beside one revocation a second.
- **Cause:** A scan kept one of 64 slots for its whole span, and a large evaluation took the whole budget. Each new version of the table cancelled batches of 1,024 rows.
- **Fix:** A scan returns its slot after 1 s. Work that outlasts 2 s needs one of the separate slow slots, and is interrupted if none is free. The large evaluation has its own memory. The batches of the first span grow from 4 rows.
- **Rejected:** A slot of its own for each job, because 1,024 jobs would have no useful bound on memory.
- **Cost:** The bounds rise from 64 to 96 scans, and from 256 to 384 MiB for expressions. At most 12 quick evaluations run at once instead of 32. A pass has four more batches.
- **Test:** `TestAltersThatWaitForRowLocksDelayNoOther` and `TestSlowVisitOfRowsProgressesBetweenInterruptions` in `controller`, and `TestEndlessEvaluationsDelayNoOther` in `backfill`.
