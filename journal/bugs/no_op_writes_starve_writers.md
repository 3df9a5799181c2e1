# Writes that change no row starve writers

- **Found by:** A model that did not write the code, reviewing key reservations and running no-op writes in a loop beside one writer.
- **Symptom:** Beside 16 sessions that repeated an `INSERT IGNORE` of 10 existing rows in 6 partitions, or an `UPDATE` whose filter matched nothing, updates of one row got 1213 or 1180. 55885d9 does the same.
- **Cause:** A prepared mutation that writes nothing takes a shared lock. Reservations treated every mutation as a write, and admitted it.
- **Fix:** The leader records the reserved keys on which a later commit's mutations have taken shared locks. From then on the reservation refuses prepares that may do so again. Evaluation and the protocol are unchanged.
- **Failed attempt:** For duplicates in a unique index, the reservation refused every upsert and `INSERT IGNORE` in its partition. Another model showed 1213 for unrelated rows in 4 of 4 runs (`reservations_block_unrelated_upserts`), so that was undone.
- **Duplicates in a unique index:** The reservation also records the index entries that led a no-op write to a reserved row, and refuses the inserts that would produce one of them, whatever their primary key. Beside 12 such sessions, with a round trip of 2 ms, 1 and 48 writers failed in 4 of 4 runs without that and in 0 of 15 with it.
- **Competing writers:** With a round trip of 8 ms, some of 48 autocommit writers of the same two rows time out, also without any no-op write. They run one at a time, and together need about the whole timeout. Transactions wait for row locks instead, without that limit.
- **Not tried:** Refusing every mutation of a reserved key would also delay ordinary contended writes.
- **Result:** On real processes, 4 of 8 updates failed before and 0 of 76 after. No no-op write failed.
- **Cost:** None was measured. Commits of 16 clients in 3 s, in three alternating runs on 5 CPUs of a busy machine:

  | Load | Before | After |
  |---|---|---|
  | Carts of 4 hot rows | 2760, 2565, 2513 | 2754, 2690, 2500 |
  | Transfers among 8 rows | 924, 579, 778 | 893, 749, 855 |
  | Autocommit transfers | 413, 344, 481 | 744, 401, 911 |

- **Tests:** `TestOverlappingReadersBesideAWriter/ReadersAreNoOpWrites` and `TestWritersBesideUniqueDuplicates` in `controller`; `TestKeyReservations` in `store`.
