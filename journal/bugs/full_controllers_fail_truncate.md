# DDL got 1180 while most controllers had no free byte

**Found by** a model that did not write the code, with a second writer that kept two of three controllers' disks at zero free bytes,
and so took the space of their deleted ballast files.

**Symptom.** `TRUNCATE` was applied, but got 1180 after 20 s, and so did later DDL until space was freed. The error advised starting the nodes that are down,
while `status` showed all as up. No data was lost. With one full controller the statement succeeds; 55885d9 gave no answer in 60 s.

**Cause.** The preallocated Raft log still commits. But a change is acknowledged only once its [catalog copy](../catalog-copies.md) is on a majority of the controllers
(`hasWriteQuorum`), and `saveCopy` wrote a new file each time, which failed with `ENOSPC`.

**Fix.** `saveCopy` overwrites two padded files in place, `catalog-1` and `catalog-2`, and syncs one before it touches the other. If only one is valid, that one is written last.
The reader takes the newer valid one. It reads the file `catalog` of older releases until the first save, which then deletes it.

| Option | Why it was not built |
|---|---|
| Overwrite one of two files in turn | Damage to the newer file looks like a torn write, so the node would silently answer with an older copy than it has acknowledged. |
| A smaller quorum | A standby could answer with a revoked grant. |

**Cost.** A new file format. A save writes the catalog twice, with two syncs as before, and up to five for the first save of a process.

**Limits.** On a full disk the catalog can grow only into the padding, which is at least 16 KiB. A copy-on-write file system needs space even to overwrite. The statement then gets 1180 as before.
The preallocated log [usually runs out first](changes_wait_without_leader.md).

**Tests.** `TestTruncateWorksWhenTwoControllersCannotExtendFiles` in `controller`. `TestCatalogCopySurvivesRepeatedPowerLoss`, `TestDamagedCatalogFileNeverYieldsAnOlderCopy`,
`TestCatalogCopyOnFullDisk`, which includes the upgrade, and `FuzzReadCatalogCopy` in `store`.
