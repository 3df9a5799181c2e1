# Controllers without a free byte lost their leader

**Found by** the models of [the endless wait for a leader](changes_wait_without_leader.md), of which this remained.

**Symptom.** With a majority of the controllers' disks kept at 0 free bytes, no controller led after some DDL statements.

**Cause.** The log cannot grow, and truncating it needs a flush, which needs space too. Another program takes the deleted ballast and every deleted table file.

**Fix.** A controller never gives that space back. It keeps 32 spare files of 1.25 MiB (`spareFileFS`). On a full disk, Pebble's new table files and MANIFEST overwrite them, and become spare files again.
A file cannot shrink without releasing space, so it keeps its size, and a trailer holds its length, which is synced after the content. An ordinary MANIFEST is preallocated.
The log prepares its second segment at once, since it needs two to recycle them, and a full log starts a flush.

| Option | Why it was not built |
|---|---|
| A larger log, or empty preallocated files that are used once | Both only postpone it |
| A checkpoint of the tables in the Raft log | The memtables would still fill up |
| Release the ballast in steps | The other program competes for each step |

**On processes.** A second writer kept three tmpfs disks at 0 free bytes. Before, statement 172 got 1180. Now 16,220 statements ran in 100 s, the longest in 0.8 s, with 29 spare files left.
The controllers were then killed and restarted with the last change. One run each; ext4 and XFS were not tried.

**Cost.** 40 MiB for each controller, whose table files are now at most about 1 MiB. Padded files are a new format, written only on a full disk and from cluster version 5.

**Open.** The spare files must hold the files of a flush or compaction beside their padded inputs. We estimate that at 5 MB of tables. Beyond it, or with one value over 1.2 MiB, the flush waits for
free space as before. A start still needs a few kilobytes.

**Tests.** `TestSchemaChangesContinueWhenTwoControllersCannotExtendFiles` in `controller`. In `store`: `TestSpareFilesAreRecycledAndSurvivePowerLoss`, `TestFileThatExceedsASpareFileUsesFreeSpaceNext`,
and `TestTablesLargerThanTheSpareFilesAreSavedOnAFullDisk`, which has the expected failure.
