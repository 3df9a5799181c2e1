# A gateway's 404 made the retention delete needed segments

- **Found by:** A model that did not write the code, which read minio-go and answered one request with a plain 404.
- **Symptom:** A time inside the retention was gone for good.
- **Cause:** The library calls every 404 `NoSuchKey`. The retention deleted every old segment that no readable plan needed.
- **Fix:** Only an S3 error document proves absence. The retention deletes only what precedes a complete backup that it has read.
- **Cost:** Nothing expires until a complete backup is older than the retention.
- **Test:** `TestOnlyAnS3ErrorDocumentProvesAbsence` in `internal/kv/archive`, and `TestRetentionKeepsItsPeriodAtEachFault` in `internal/tool/backup`.
