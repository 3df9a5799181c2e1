# The dashboard showed false figures

**Found by** a model that did not write the code, in a browser on six stores in three zones.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A zone's last event stayed "1 of 2 stores down" | Only the loss and the return of a majority made an event | The last store's return makes one | `TestLastZoneEventReportsTheReturnOfAllStores` |
| A zone showed "1/1 up", and then vanished | The status used the planner's zones, which omit empty dead stores | It counts those | `TestZoneKeepsItsDeadStores` |
| The p99 omitted `WITH`, `REPLACE` and statements after a comment | The first six bytes decided the kind | The lexer finds the keyword | `TestClassifyStatement` |
| The feed was 57 years behind | Its position has no wall time before the first table | The lag starts with that table, unless the controllers' leader has changed since | `TestFeedLagStartsWithTheFirstTable` |
| An outage's link opened another table | The event had no group | It has one | `TestOutageEventNamesItsTableGroup` |
| Live kept the table of a past split; a split value had "1 partition"; `A  B` looked like `A B`; a p99 was exactly 10 s | The page | Live returns to the chosen table, a period has its widest spread, spaces are kept, and the text says "over" | `TestBrowser/LinkOfASplit` |
| The load was zero for a second after a split | The new partitions had not reported yet | They share the rate that their group has lost, for at most 3 s. With 300 inserts/s on real processes, one sample had 0 before, and none since | `TestLoadIsShownThroughASplit` |
| "The cluster is idle" during one long query | Only the stores' requests counted | Routers report their running statements | `TestReportsFollowTheRunningStatements`, `TestOverviewCountsTheStatementsOfRunningRouters`, `TestBrowser/LongQuery` |
| Outages of the feed and of most controllers left no event, and a feed without tables or a collector no alert | Nothing observed the feed, and no event can be saved without a leader | Events mark a lag of over 10 s and its end. A new leader records the age of the last saved sample, which on an idle cluster can exceed the outage by 30 s | `TestOutagesOfTheFeedAndTheControllersLeaveEvents` |
| The busiest partition was only in a tooltip; a 17th table had "no data" | The page; a sample has the 16 busiest groups | A line names that partition, or the limit. A group that is omitted beside an idle one is drawn as idle | `TestBrowser/BusiestPartition`, `TestBrowser/UnsampledGroup` |
| A starting router answered 404 | It adds its endpoints when it has started | It answers 503 until it is ready | `TestStartingNodeDoesNotAnswerNotFound` |

Statements now also have their database, their duration in seconds, their true period of 30 to 60 s, and their whole text on keyboard focus. Those have no test.

A sample still has at most six events, so "Splits and failures" can omit some of a cluster's start; "Latest activity" has them.
