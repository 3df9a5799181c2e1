# A replaced importer's delayed CREATE or RENAME succeeded

- **Found by:** The importer's author, who recorded it as open. No release had the bug.
- **Cause:** A request that takes a free name has no table id that its successor would outdate.
- **Fix:** It carries the catalog's version from before the check of ownership, and the controller refuses any other.
- **Test:** `TestEngine/DelayedChangeOfFreeName` in `sqlengine`.
