# Commit timestamps

Dumps and reports failed beside a sale, because a read could only be validated against the newest rows. Reading the past needs an order of all commits.
A timestamp service would put one group on every write's path, and no wall clock is trusted, so the order comes from a hybrid logical clock.
The alternatives below were rejected by reasoning, not by measurement.

| Question | Choice | Rejected |
|---|---|---|
| How frames carry the clock | A frame of its own, sent when the clock has risen. The previous release ignores and relays unknown frames | A longer header needs a negotiation, and that release reads a longer greeting as a request for a tunnel |
| Where the restart ceiling is saved | In a reserved group of the Raft log, renewed with writes that happen anyway | A file costs a sync each second on an idle store, or one before its first write |
| Physical time | Within 250 ms of the median of a store's own and its peers' times | The median of the peers alone: with three stores, one late clock would stop both others |
| Controllers | They mix in no physical time | A single controller has no peer, so its wrong clock would advance the whole cluster |
| A read at a timestamp | After its confirmation, it waits in `multiraft` for the commit of earlier entries | Waiting for an applied index never ends if a new leader overwrites those entries |
| The versions of an increment batch | Computed backwards from the final row, from each member's negated amounts | Forwards, every member would have to keep its constants |

A restart can advance all clocks by a second. After a forward jump of most wall clocks, or of a store without peers, timestamps are a counter until real time
catches up. Snapshots stay correct, but timestamps no longer approximate wall times. Nothing repairs that yet.
