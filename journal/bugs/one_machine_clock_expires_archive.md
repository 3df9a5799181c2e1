# One machine's clock expired the archive, or stopped its backups

**Found by** a model that did not write the code, which stepped the clocks of running processes.

| Symptom | Cause | Fix |
|---|---|---|
| After some seconds with a clock 8 days ahead, a time 10 s ago was no longer restorable | The retention took the lower of the collector's and the leading controller's clock. Both can be one machine's, and without tables only the first counted | It is also bounded by the collector's hybrid logical clock, which follows most stores |
| After a collector's clock had been a day ahead, no full backup was due for a day (`collector_clock_stops_full_backups`) | The last backup had a negative age | A backup that is dated more than an interval ahead is not recent |

- **Rejected:** The feed's position as the bound. It stands still while the archive is full, when the retention has to make room.
- **Cost:** While a cluster has no tables, its timestamps stand still, so nothing more expires. The backup with the wrong date restores no wall time before that date; the others do.
- **Test:** `TestWrongClockOfCollectorNeitherExpiresNorStopsBackups` in the simulation.
