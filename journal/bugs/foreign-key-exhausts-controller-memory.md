# ADD FOREIGN KEY exhausted the controller's memory

- **Found by:** A model that did not write the code, reading the code where two features meet, with a script on real processes.
- **Symptom:** Parents of 600 KB took it to 1,400 MiB.
- **Cause:** Each batch kept the whole rows of its parents.
- **Fix:** It keeps only whether they exist, and all jobs share 64 reads. The peak is 71 MiB.
- **Test:** `TestSearchForOrphansKeepsNoParent` in `controller`.
