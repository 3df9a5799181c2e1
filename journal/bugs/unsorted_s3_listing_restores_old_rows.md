# A restore from a bucket with unordered listings had old rows

- **Found by:** A model that did not write the code, which read the S3 reference and ran a mock that lists by hash.
- **Symptom:** `restore` exited with 0 and had 7 of 40 rows.
- **Cause:** Every reader took the order of a listing for the order of the names.
- **Fix:** One function reads a whole listing and sorts it. The restore also requests the segment after the last listed one. See [the design](../archive-evidence.md).
- **Test:** `TestRestoreIsExactOrFailsAtEachFault` in `internal/tool/backup`, and `TestS3ListingIsSortedAndOmitsTheDirectoryMarker` in `internal/kv/archive`.
