# A backup failed if a table was truncated just after its instant

**Found by** a model that did not write the code, with backups beside a loop of `TRUNCATE`.

**Symptom.** "read the AUTO_INCREMENT value of d.staging: Table with id 101 doesn't exist".

**Cause.** The counters were read one by one, after the loop that repeats a failed attempt.

**Fix.** They are read in parallel, as part of the attempt.

**Test.** `TestBackupStartsOverAfterATruncation` in `controller`.
