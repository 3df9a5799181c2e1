# A bulk write over large stored rows timed out

- **Found by:** A model that did not write the code, with `INSERT IGNORE` over existing rows on starved CPUs.
- **Symptom:** A statement of 15 KB that names 1,600 rows of 500 KB got 1180 or 1213 after 1.9 s, on every attempt.
- **Cause:** A commit's timeout grew with its request, but not with the stored rows that it reads, whose sizes the router does not know.
- **Fix:** In a commit of over 64 rows, each one other than a plain insert counts as the largest possible row. The read limit of 1 GiB gets the 8 s that the
  write limit of 16 MiB gets. With three stores on one busy CPU, that statement failed 6 of 6 times before, and succeeded 6 of 6 times after, in 2.1 to 9.2 s.
- **Cost:** Such a commit waits up to 8 s longer for an unavailable partition or a lock. An overloaded store still refuses it at once.
- **Test:** `TestTimeoutCoversStoredRowsThatCommitMayRead`.
