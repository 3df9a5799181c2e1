# The advice for a large write that cannot catch up was wrong

- **Found by:** A model that did not write the code, with `DELETE ... WHERE DATEDIFF(NOW(), c) > 30 ORDER BY c LIMIT 10` beside 140,000 inserted rows a second, of which none matched.
- **Symptom:** 1213 with the advice to exclude new rows, which the condition already did. On 1.6 million rows there was no answer in 45 s.
- **Cause:** Only the router evaluates `DATEDIFF`, so the watch has no filter, and the router must read every written row.
- **The missing answer** was the same refusal, later. In one run on three cores, the first search took about 16 s and visited 3.2 million keys, since the table grew meanwhile.
  That set the limit to 4.2 million rows, and the statement got 1213 after 49 s, still in its second search.
- **Fix:** The message and the manual name a condition that the stores evaluate. The statement is still refused.
- **Rejected:** Counting only the rows that match. The router needs as long for the others, so it would follow faster writers without end.
- **Test:** `TestWatchEndsAtItsRowLimit/ReportedKeys` in `kvclient`.
