# Frequent snapshots and table locks split partitions without end

- **Found by:** A model that did not write the code, reading `SHOW TOPOLOGY` after it had timed writes beside `FLUSH TABLES WITH READ LOCK`.
- **Symptom:** Three sessions took 3,112 consistent snapshots in 6 s, and a table of 3 partitions had 26. Each new one was empty and one hash wide:
  `5555555555555555`, `...56`, `...57`. With 572 `LOCK TABLES ... READ` it had 6. No row was affected.
- **Cause:** A pin and a check of a table lock are addressed to the start of their partition, and counted as point reads of that key. The planner isolated
  this hot value. The rest of the partition then had a new start, which became hot in turn.
- **Fix:** Neither counts as load, like the write that takes a table lock. As scans they would not be hot either, but each snapshot would make every idle partition report a load.
- **Test:** `TestPinsAndTableLockChecksAreNoLoad` in `store`.
