# A bad sector in the unused end of a segment cost the whole log

- **Found by:** The project's own known issues.
- **Symptom:** A store set its intact log aside.
- **Cause:** A start reads each new segment whole, and took any read error for damage.
- **Fix:** It then reads block by block. Up to 64 unreadable blocks are ignored if the bytes after the last intact record are readable and begin no record. Records are contiguous, so none follows.
- **Cost:** None.
- **Test:** `TestOpenIgnoresOnlyUnusedUnreadableBlocks` fails each block in turn.
