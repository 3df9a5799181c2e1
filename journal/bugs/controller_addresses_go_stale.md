# Routers and dashboards lost the controllers after a replacement

**Found** by a model that did not write the code, which replaced controllers as the manual says.

| Symptom | Cause | Fix |
|---|---|---|
| A removed controller that booted again cut the routers off from the new ones | Any "not the leader" reply replaced the client's address list | Only the leader's list removes an address |
| After growing from one controller, the loss of the first stranded the routers | A parked watch carried new members only at its timeout | A change of members, or of the leader, answers all watches. A new member is ready only when the routers have had time to find the leader |
| The dashboard knew only `--join` | It had a client of its own | Its client follows the node's member list |

**Failed attempt.** Answering the watches alone left 3 of 4 routers stranded: they were still in their backoff after the first controller's restart.
Asking the stores for the members cannot help a router that knows no store. It does help [one that was absent](absent_node_never_finds_replaced_controllers.md).

**Tests.** `TestRemovedControllerErasesNoAddress`, `TestRoutersLearnOfAGrownControllerGroup`.
