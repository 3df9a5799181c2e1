# An unreadable table file stopped a store at every start

- **Found by:** A model that did not write the code, with `strace` injecting `EIO` into the reads of one file.
- **Cause:** `isDamage` took every error with an errno for a fault of the environment.
- **Fix:** `EIO` from a read of a table file is damage. The failing process leaves an empty mark with the file's name. The next start reads that file again, and salvages only if that fails too.
- **Rejected:** The mark of a corrupt file. An outage of a network volume gives `EIO` on every store at once, and each would then copy all of its data.
- **Tests:** `unreadable_test.go` in `store`.
