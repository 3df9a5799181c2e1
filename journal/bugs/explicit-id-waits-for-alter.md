# With AUTO_ID_CACHE, an explicit id waited for a whole ALTER TABLE

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** The insert got 1213 after 10 s.
- **Cause:** A revocation of blocks needs a new version of the table, and waited for its job.
- **Fix:** The job's steps continue under a later version, so the revocation runs beside them. See [schema jobs](../schema-jobs.md).
- **Cost:** During the statement, revocations are 1 s apart.
- **Test:** `TestBlocksAreRevokedDuringAnAlter` in `controller`.
