# Log-only voters

## Problem

After a reboot, a replica cannot tell "A and C committed, A was rolled back, C is missing" from "nothing was written". So with three voters, a site power loss
after which one of 12 stores stayed away left a quarter of the partitions unavailable until `store forget`. With five voters, every commit has a third
witness, and three reports suffice. Five replicas with rows cost two thirds more disk and apply time.

## Options

| Option | Result |
|---|---|
| Plain Raft with five voters, two without rows | Rejected by reasoning. A leader and two log-only voters would commit a write with one copy of its rows, and a read would need two confirmations, which ends the router's one round trip |
| Every vote and commit also needs two of the three replicas with rows | Chosen for both forms. The three are then a correct Raft group by themselves, so reads, leases, barriers and backups ask only them. The leader holds a log-only voter's responses until then, which to the library is a network delay |
| **Eager:** whole entries, at once | Built. Its log can be the longest, so it campaigns last, and hands over once a replica with rows has that log |
| **Lazy:** entries only when a replica with rows is late | Built. The plan was to send whole entries then, and to let it lead. But if it is sent an entry only *after* two replicas with rows have it, no candidate ever needs its copy. So it needs neither the writes nor leadership |
| Lazy with a gap in the log, reset to the late entry | Not built. It must apply splits and membership changes anyway, and terms and indexes alone, once a tick, keep the library's log rules unchanged |
| Keep them beside two voters with rows | Not built. They cannot help, since both are needed. A demotion removes them, so a long outage runs on the old rules for two voters, without a second round trip |
| Replace demotion, substitution and proxied votes | Not possible for the same reason, and clusters of three or four stores need them |

A lazy commit needs all three replicas with rows, or a further round trip. It waits 4 to 8 ms for the third, and not at all if that is dead or was late just before.

The planner sees only replicas with rows, and adds the others afterwards: never three voters in a zone, on stores that are peers already, and the same for partitions
on the same stores, so that they can merge. A store has one replica of a partition, so a move to a log-only voter's store replaces that voter first. An urgent or manual move drops both instead.

## Measurements

`scripts/measure.sh step 54000 --no-full-scan --timeout 3s` on an idle machine with 32 CPUs, three alternate runs. That is 10% below 60,000 requests/s, the rate that three voters were known to hold.

| Voters | Held | Read p99, ms | Write p99, ms | CPU µs a request |
|---|---|---|---|---|
| Three | 3 of 3 | 7.4, 5.6, 5.2 | 16.9, 14.6, 14.1 | 303, 297, 294 |
| Lazy | 3 of 3 | 6.8, 7.3, 5.8 | 18.7, 18.7, 16.6 | 303, 304, 290 |
| Eager | 2 of 3 | 6.7, 24.3, 6.1 | 16.9, 46.6, 16.0 | 303, 308, 300 |

The guess that the eager form doubles a leader's cost was wrong here: 12 stores already exchange frames with each other. It does double the bytes that a leader sends.
A first measurement showed no cost at all, because a new local cluster ignored the flag.

After a power loss of 12 stores in three zones with 2,413 partitions and 500 requests/s, one store stayed away. With lazy voters no partition was unavailable in the first status, after 5 s, and no
later request failed (one run). Two runs on four CPUs that other work saturated also recovered unattended, but failed 12% and 32% of the requests between 10 and 50 s. In `hotsplit chaos` on six stores, all
partitions served after 0.9 and 1.1 s.

That missing store had no log-only voter at all: the choice by a hash of the other stores is uneven when there are few sets of them. Nothing balances their number yet.

Two planted bugs each failed a scenario: counting a log-only voter's response at once, and leaving its report out of the floor. Their identical failure times showed that the
simulation ran one subtest in place of all others.

## Why it is off by default

- It narrows what is detected. With three voters, a missing store blocks its partitions however many disks are old. Now the partition serves, and if two of the other four disks are old,
  it can lose a write. No rule can do better, since four intact disks and four restored ones look alike. A site that is restored from snapshots without one machine is that case.
- A second failure in the 10 s after the loss of a zone can hit three stores of a partition instead of two.
- The safety evidence is from one author: the rule of recovery is checked for every set of reporters, and the simulation has run about 250 random seeds. Three voters have had ten thousand.
- Nothing has measured 300 stores, where log-only voters add peers, and two thirds more Raft groups.

## What remains for the operator

A missing replica with rows together with a missing log-only voter could have committed with one old disk, so that takes `store forget --partial`. If only two replicas with rows remain,
`store forget` of a log-only voter lets them answer for it. The controllers' own group has no log-only voters.
