# Scans that read ahead could hold half of a router's memory

- **Found by:** A model that did not write the code, by reading.
- **Cause:** A wide window took memory while half of the budget was free, and kept it while its client was slow. A later statement that needed more than the rest spilled, or got 3170.
- **Fix:** All windows of a router together take at most an eighth.
- **Cost:** With a budget under 512 MiB, or several such scans, each reads less far ahead. That was not measured.
- **Test:** `TestWideScanLeavesMostOfTheBudgetAndReleasesItAtAnEarlyClose`.
