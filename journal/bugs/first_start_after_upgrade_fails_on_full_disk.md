# The first start after an upgrade fails on a full disk

- **Found by:** A model that did not write the code, by upgrading a store on a tmpfs without free space.
- **Symptom:** On a directory of f897b38 the store panicked with `MANIFEST flush failed`; on one of 55885d9 it exited with `ENOSPC`. It had already written
  format version 3, so the old binary refused the directory too. No row was lost.
- **Cause:** Older releases keep no [start ballast](store_cannot_start_on_full_disk.md). The format was raised before the first large write, and Pebble treats a failed MANIFEST write as fatal.
- **Fix:** Before it raises the format, a node writes and deletes 4 MiB, and exits with a message if that fails. A fatal error while Pebble opens is returned as the error of the start.
- **Result:** With no free space, both directories kept their format. f897b38 then started on its own; 55885d9 failed with its own `ENOSPC`. With 4 MiB and one block free, the new binary
  started on both. Every acknowledged row was there in all four runs.
- **Still open:** The start needs that space. Opening the tables writes a MANIFEST, and an old directory need not hold any file that could be deleted for it.
  If another program takes the space just after the check, the format is raised and the start fails with an error.
- **Rejected:** Deleting spare log segments and spooled snapshots first. After a small load, the controller directories of both releases had neither: each held one live segment of 256 KiB and under 16 KiB of other files.
  Only truncating that segment would free enough. That would change the sole durable copy of unflushed entries before the start is known to succeed, and leave the log no space.
 One write of 4 MiB for each upgraded node.
- **Tests:** `TestUpgradeWithoutAFreeByteKeepsTheOldFormat`, which has the mark, and `TestStartWithoutSpaceForTheManifestReturnsAnError` in `store`.
