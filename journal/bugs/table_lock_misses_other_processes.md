# A broken table lock did not fail the snapshots of other processes

- **Found by:** The project's own known issues.
- **Symptom:** A script locks tables, and workers in other processes take snapshots. A writer breaks the lock after 1 s. Later workers saw that write, earlier ones did not, and only the holder got an error.
- **Cause:** A lock was published for its holder's user and `_pid`.
- **Fix:** From cluster version 5 it is published for every client (`AnyTableLockOwner`), and the same read finds it. Only mysqldump and mariadb-dump publish for themselves: they have no workers, and
  their default lock breaks beside any writer, which would fail unrelated reports.
- **Rejected, by reasoning:** Failing only recognized dump programs misses scripts. Ending the failures some time after the break lets a clock decide.
- **Cost:** A forgotten session with a broken lock fails the new consistent snapshots of its table groups until it unlocks or ends. In MySQL it would stop their writes. `READ ONLY` transactions, plain queries and backups are unaffected.
- **Limit:** A worker without a snapshot reads the newest rows, and only the holder gets the error.
- **Test:** `TestSnapshotOfAnotherProcessAfterBrokenLock` in `sqlengine`.
