# A displaced store lost writes, and confirmed stale reads, beside a peer that had no record of it

- **Found by:** A model that did not write the code, by reading [the earlier fix](displaced_store_unknown_to_peer.md). The stale reads were found by reading during this fix.
- **Symptom:** A store was paused, and a copy of its disk ran at its address. A peer rebooted, restarted and then lagged. When the address moved back, the first process formed a quorum with that peer.
  On real processes behind TCP proxies, none of 30 acknowledged inserts was found afterwards. In the simulation, that process and a peer in its old term also confirmed each other's reads.
- **Cause:** Boot ids have no order, so a peer that knew only the copy took the original for its successor. The comparison of uptimes needed the peer's memory and a running clock. Confirmations of reads named no process.
- **Fix:** Each process has a number, like a ballot of Paxos. A store records it before it reports to that process, and then ignores lower ones and tells them to exit.
  The numbers are in the restart marker and, from cluster version 5, in the Raft log. Reports, offers of a snapshot and appends of a membership change carry those of the group's stores.
  Both kinds of confirmation compare the two sides' numbers. A start takes one above its store's last, and at least the wall time, on which no safety depends.
- **Rejected:**

  | Option | Why not |
  |---|---|
  | A durable list of boot ids | A peer that never met the original still admits it |
  | Sync the number before the report | A store with a stalled or full disk must still report |
  | Raise a number that is too low without an exit | The process may have concluded that a partition is newer than itself, and so needs no recovery |
  | Send every store's number to every peer | 300 stores would exchange 500 MB for each restart |

- **Cost:** A confirmation grows by about 20 bytes. Each start causes one log write at each peer, and a probe to a new peer waits for one round trip.
  A start exits once if its clock is before an earlier start that both its disk and its marker lack. The simulation now accepts that exit, but only from a process whose marker can lack that start.
  Before cluster version 5, a process without a marker exits until its clock has passed its last start. A binary of cluster version 4 has no number, and is not ordered.
- **What remains, by reading:** With five voters, a store that becomes a voter learns of the copy only from the copy or its leader. One that is cut from the copy for all of its run, under a leader that is too, admits the original.
- **Tests:** `displaced_test.go` in the simulation. All but `TestCopyWithEarlierClockSupersedesOriginal` fail without the fix, on four of four seeds. On processes the original now exits, and all 30 rows are found.
