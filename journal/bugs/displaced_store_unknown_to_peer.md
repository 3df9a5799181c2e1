# A displaced store lost writes beside a peer that knew only its copy

- **Found by:** A model that did not write the code, by reading [the earlier fix](displaced_store_returns_without_recovery.md). It was shown on real processes in network namespaces.
- **Symptom:** A store was paused, and a copy of its disk ran at its address. A peer rebooted meanwhile, and then lagged. When the address moved back, the first process formed a quorum with that peer, and 30 acknowledged inserts were gone for good.
- **Cause:** A store ignored only the processes that it had verified itself. After a reboot, or as a new peer, it took the original for the copy's successor.
- **Fix:** A successor starts after its predecessor has answered at the address. A store now also ignores a process whose uptime began before that, and tells it to exit.
- **Cost:** The comparison uses clock rates, with a margin of 1%. A wrong result makes a process exit once.
- **Test:** `TestOriginalRecoversBesideARebootedPeer`.

[Process numbers](displaced_store_outlasts_its_record.md) have replaced the uptime. With it, such a peer still admitted the original if it had restarted since it verified the copy, or if the original's monotonic clock stood still for most of the copy's run, as in a suspended machine.
