# No archive could be read from a file system without `fsync`

- **Found by:** A model that did not write the code, by reading.
- **Symptom:** Each read failed with `EINVAL`, which squashfs and ISO 9660 return. It was shown on procfs.
- **Cause:** A read syncs the object's directory, because a link is visible before its writer has synced it.
- **Fix:** A read accepts `EINVAL`. A writer still fails there, so it cannot have published such a link.
- **Test:** `TestObjectIsReadFromAFileSystemWithoutFsync` in `internal/kv/archive`.
