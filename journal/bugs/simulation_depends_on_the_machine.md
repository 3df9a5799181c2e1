# A simulation's seed did not decide its run on another machine

- **Found by:** A model that did not write the code, by comparing the logs of one binary under other limits, CPU sets and environments.
- **Symptom:** With `ulimit -n 1024` instead of 20000, 57 of the first 151 tests had another log. So a commit could pass on one machine and fail on another. `TestBackupsUnderRandomFaults` also differed beside another run of its seed.
- **Cause:** The descriptor limit sizes Pebble's file cache, which changes the random numbers that the runtime draws. The seed decides the name of the backup's temporary directory, and a name that exists costs another draw. By reading, a controller's store also paced its background work by the real CPU time.
- **Fix:** The child's binary has a constant descriptor limit and no CPU time, and each child has its own `TMPDIR`.
- **Cost:** None. The one schedule that was compared under a limit of 20000 is unchanged.
- **Test:** `TestRunDoesNotDependOnTheMachineOrEarlierRuns`. The first seed of all 309 tests now has one log under two limits, CPU sets and time zones; 41 were compared only for their first 4 s of CPU time.
