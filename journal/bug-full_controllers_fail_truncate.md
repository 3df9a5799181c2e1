# DDL gets 1180 while most controllers have no free byte (open)

**Found by** a model that did not write the code, with a second writer that kept two of three controllers' disks at zero free bytes,
and so took the space of their deleted ballast files.

**Symptom.** `TRUNCATE` was applied, but got 1180 after 20 s, and so did later DDL until space was freed. The error advised starting the nodes that are down,
while `status` showed all as up. No data was lost. With one full controller the statement succeeds; 55885d9 gave no answer in 60 s.

**Cause.** The preallocated Raft log still commits. But a change is acknowledged only once its [catalog copy](catalog-copies.md) is on a majority of the controllers
(`hasWriteQuorum`), and `saveCopy` writes a new file each time, which fails with `ENOSPC`.

**Done so far.** The error also names full disks as a cause. It still does not say which node failed.

**The fix would be** two preallocated files, each with a length and a checksum, that `saveCopy` overwrites in turn; the reader takes the newer valid one.
That changes the files on disk, so it needs tests of torn writes, of a catalog that outgrows the files, and of upgrades. A smaller quorum is no fix, since a standby could then
answer with a revoked grant. The error should also quote each node's failure, and `status` should show the controllers' free space.

**Test.** `TestTruncateWorksWhenTwoControllersCannotExtendFiles` is expected to fail. It also checks the error's text, that the table is empty, and that DDL works once space is freed.
