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

## Timestamps as wall times

`AS OF TIMESTAMP` once showed a delete from 5 ms after its time. The simulation now requires that, with correct clocks, each write's timestamp lies between its start
and its end. That failed in the first run without any fault. There were four causes; the last three were found by reading.

| Cause | Fix |
|---|---|
| Wall times travelled only in heartbeats, and a store used none until the heartbeat after the first report: up to 400 ms after a start or a first table | Every batch carries one, and the first takes effect at once. A leader has received a vote, so it has a report |
| A sole voter with a silent learner had peers but no report | It trusts its own clock, as it does without peers |
| A delayed report lowered the median, and with it the store's cap | The highest report counts, [less the possible drift](bugs/delayed_report_delays_timestamps.md) |
| A restart raised all clocks to a ceiling up to 1 s ahead, so `AS OF` missed acknowledged writes | The ceiling is 250 ms ahead, and a start waits for it |

A table from before cluster version 4 had no version timestamp, so `AS OF` any earlier time returned its current rows. The upgrade now stamps all tables.

After a forward jump of most wall clocks, or of a store without peers, timestamps are a counter until real time
catches up. Snapshots stay correct, but timestamps no longer approximate wall times. Nothing repairs that yet. `AS OF` is refused meanwhile, because it would miss every write since the jump.
Once real time had caught up, a time within that interval showed the state before the jump, if `history-retention` kept it.

| Way to refuse it | Verdict |
|---|---|
| Routers or stores remember the lead in memory | A restart forgets it |
| Partitions raise their horizon | That ends all snapshots, whose order is correct |
| The controller records every lead over its own clock | A slow controller would change the catalog every second |
| It records a lead during which the clock stalls | Used at first. It missed a jump that passed between its samples or without a leader |
| Each log entry's lead, in the partition's state | A partition that is written only while the clocks are ahead has no evidence |
| A store compares the clock with the median of its peers' times | Delayed reports lower that median |
| Each store reports whether the clock leads its own wall clock by 750 ms, and one that sees a majority records the clock | Chosen. No delay affects it. The record is saved with the ceiling, travels in every batch, and returns with each read at a timestamp and each archive segment |

The start of a jump is unknown, so all earlier times are refused too. Clocks that are wrong at a commit, and are corrected only while their stores are stopped until the lead has passed, leave no evidence
for any method. A time is therefore defined by the stores' clocks.

Stores find smaller steps with their monotonic clocks. See [small clock steps](bugs/as_of_repeated_time_misses_writes.md).

## The upgrade

In a rolling upgrade, `AS OF` a time just after the tables' stamp showed a write that began 25 ms later, because a store commits with timestamp zero until it learns the version.
A margin of 10 s on the stamp hid that, but a store that is cut off from the controllers outlasts any margin. Such tables now have no stamp until the controller has taken a barrier,
which gives every leader and a quorum of its voters a clock. The price is that one unavailable partition delays `AS OF` for all tables from before the upgrade.
