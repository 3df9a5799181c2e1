# New routers' lists overloaded a sale during an upgrade

- **Found by:** The author of [the fix that caused it](list_omits_commit_in_upgrade.md), by measuring. No release had it.
- **Symptom:** Between the first router's restart and the rise of the cluster version, a sale with 10% lists lost requests. An upgrade must fail none.
- **Cause:** Lists read at a timestamp only from cluster version 5. Below it they held the seller's writes for a snapshot, although the routers are upgraded last and all stores had apply timestamps by then.
- **Fix:** New stores and relays mark each answer to a list. A router uses timestamps once one of its lists has had only marked answers. An unmarked answer ends such a list, which runs again
  without a timestamp, as do the router's other lists for 1 s. So the prediction decides no result.
- **Rejected:** The controller could publish the stores' lowest version. An old store can still join, so the answers would need the marker anyway.
- **Cost:** Two bytes in each answer. A router's first list of a busy seller runs twice. Below version 5 a two-phase commit has only bounds of its timestamp, so lists wait longer beside those.
  With about 150 of them a second among the listed rows, the median list took 0.2 to 0.4 s, against 30 to 60 ms before and after the upgrade. None failed, and the writes' median stayed near 14 ms.
  Routers that are upgraded before the stores still take snapshots.
- **Test:** `TestListsBelowVersion5TakeSnapshotsOnlyBesideOldStores`, with groups, views, and old and new relays.

A cluster of 088bac11 was restarted on the new binary, and one idle router of 088bac11 kept it at version 4. Each load had 10% lists and 35% on one seller. No answer was wrong.

| | Before | After |
|---|---|---|
| `step 40000` for 7 s on 32 cores: failed requests (one run; two) | 52,637 | 0, 0 |
| The same: p99 of point reads, ms | 3,015 | 5.7, 7.9 |
| 3,000 requests/s on three CPUs of a shared machine, alternately: p99 of point reads, ms | 672, 455, 557 | 42, 36, 40 |
