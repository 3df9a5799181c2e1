# Zones, reboots and crash loops

## Problem

On 12 stores in three zones, a zone that was down for 60 s was copied into the other two. `status` was then healthy while 2,358 of 2,413
partitions had two voters in one zone. A dead store voted until each copy ended, so a peer's reboot needed `store forget`. Each start of a
store, and each new leading controller, reset the dead timeout.

## Options

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| What is saved | The start of the outage, the failure count and the sum of outages, written when they change | The observed silence: a leader that hears no store would stop the count. A wrong clock now only moves a repair |
| When a voter is demoted | After 10 s, if the others are a bare majority | At the dead timeout, which triples the window for a blocking reboot. Always: four of five voters have no substitution |
| A lost zone | Its replicas are awaited learners, and a partition with two voters counts as stable | Leaving such partitions alone: a sale would not be spread during the outage |
| Leaderships | Restored to each store's share, without worsening the loads | A weight in the objective, which would also justify copies |

## What failed

- In a cut between two zones, the leading controller took the other zone for down. It now hands over to a member that exchanges requests with more stores.
  Inside the loop that surveys running stores, that check took over 10 s, so it has its own.
- Just after the cut healed, balancing copied replicas, because pending promotions distorted the loads. Disrupted stores now get no balancing copy for 30 s.
- With routers and stores that reach different controllers, a repair started 30.2 to 35.2 s after the failure in 30 runs, so a test with a limit of 35 s
  failed about once in 30. The downtime was saved, but the dead timeout expired during the second of two handovers for the routers, each reversed after
  5 to 10 s. Such a handover now waits from 15 s before a store's dead timeout until 5 s after it.
- Stores reported that they were catching up, but the planner never read that.

## Measurements

Twelve stores on four CPUs with little data, one run each. No request failed in the stated periods.

| Fault | Result | Longest request |
|---|---|---|
| A zone stops for 60 s, then the next; 2,413 partitions, 1,000 requests/s | No repair copy, and no partition with two voters in a zone | 0.10 s in the second outage |
| A zone is killed for 75 s; 9 stores, 610 partitions, 3,000 requests/s | No copy; replicated 3.7 s after its reboot; 65 to 71 leaderships a store later. Read p99 4.5 ms before, 64 ms in the first 10 s, then 2.8 ms, and 10.6 ms in the 30 s after the return | 0.57 s |
| A peer reboots 45 s after a store died; 109 partitions, 300 requests/s | None unavailable | 0.03 s, from 5 s after the reboot |
| A store runs for 1.5 s of every 20 s; 1,000 requests/s | Empty within 126 s, after 673 operators | 0.41 s |

One run had 1.1 GiB on each of six stores, at 1,000 requests/s. No request failed. A zone that was killed for 60 s copied nothing and was replicated 2.6 s after
its reboot; the longest request took 0.43 s. A store then died, and a peer rebooted during the repair, 33 s later; the longest request took 1.5 s.

A zone's loss at the held rate is not measured. A reboot within 10 s of a peer's failure, and a power loss after which a store stays away, still need the operator:
with three voters, they cannot be told from a rolled-back disk. `status` prints the command.

## The conditions of an automatic drain

A running store that cannot reach most of its peers for the dead timeout is drained, if the connected stores are a majority and at least the
replication factor. `hotsplit events` records that. It can receive replicas again once it has none, so stop it if the cut will last.
A store is also drained once three or more outages, less than two dead timeouts apart, add up to the dead timeout. That ends after ten dead timeouts without one.
