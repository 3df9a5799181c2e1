# A demoted store returns as another fails

## Problem

Without a spare store, a dead voter C becomes a learner, so that a reboot of A or B needs only the other's report. If C returned
as B failed, two of three stores were up and had no quorum.

## Options

| Option | Result |
|---|---|
| Never demote, now that most restarts are proven | Not built. A power loss with one store long dead would need the operator again, and the last survivor could not be recovered with `forget`. |
| Demote later | Not built. It moves the window. |
| A promotes C by itself | Unsafe. A returns with its disk from before, C is missing, and B truthfully reports that nothing happened. Without a clock, only a third party can know. |
| A answers for B, as after `forget`, with a grant saved by the controller | Unsafe, found by reading. B is not gone: once C has the end of the joint configuration, B and C can move on while A wins an election with B's invented vote. |
| C's real answers count for B too, with that grant | Chosen. Every quorum is then A and C. |

Only membership changes are accepted under a grant. Writes would have to count C's log in A's floor, and an entry that only a
learner has can block every election. The grant names the voter as well as the learner: otherwise C, rolled back, could serve B next.

The first version hung in most seeds. C had acknowledged everything before the grant, and never did so again. A grant now
starts a new term. The next took 2.1 to 2.7 s, because the restarted C presumed B live and asked it for the snapshot first.

In 84 simulated returns a write then succeeded after 0.2 to 1.4 s, and in one run on processes after 0.84 s. One hundred
random runs made 882 substitutions and passed.

The price: one of two voters that has a learner needs the controllers after a reboot. The controller group has no third party, so it
does not substitute.

## A substitute that removed itself

The promise check found two faults. Manual moves and merges named no learners, so they deleted the demoted store, and nothing could substitute.
And one of them ran during a substitution: the leader and the learner committed the learner's removal, the learner deleted its log, and one old
disk then left the partition waiting for a generation that no log had. A substitution now neither starts with such an entry in the log nor admits one.

## The controllers' own group

`returned_controller_cannot_replace_voter` has no fix among the controllers alone. With voters A and B and the demoted C, compare two histories:

1. C stays down, and A reboots. A and B must resume, which is why C was demoted.
2. B is down while A and C commit. Then A's disk is rolled back, C is down, and B returns. A and B must not resume.

A and B have the same state in both. So either the first history needs the operator, as it did before demotions, or A and C commit nothing, as today.
Only a third party can tell them apart. The stores could be that, with a grant on a majority of them, like [the catalog copies](catalog-copies.md). That was not built: two voters could split the stores' grants,
so it needs a consensus of its own, and after each power loss the controllers would then wait for most stores.
