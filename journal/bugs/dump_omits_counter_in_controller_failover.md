# A dump lacked AUTO_INCREMENT during a controller failover

- **Found by:** A model that did not write the code, pausing the controllers' leader during `mariadb-dump`.
- **Symptom:** 5 of 408 dumps had no `AUTO_INCREMENT=`, so the loaded table generated ids that had been used and deleted. 55885d9 does the same.
- **Cause:** `SHOW CREATE TABLE` took a refresh of the catalog that failed for 1 s as an outage. The dump program ignores its warning.
- **Fix:** The statement always asks for the counter, for up to 10 s.
- **Remaining:** After those 10 s the counter is still omitted, so that the rows of a cluster without controllers can be dumped.
- **Cost:** Without controllers, the statement takes 11 s instead of 1 s for a table with such a column.
- **Test:** `TestShowCreateTableReadsCounterAfterFailedRefresh` in `sqlengine`.
