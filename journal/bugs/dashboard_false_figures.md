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

Statements now also have their database, their duration in seconds, their true period of 30 to 60 s, and their whole text on keyboard focus. Those have no test.

**Open.** The load is zero for a moment after the split of a table's only partition, and during one long query. Outages of the feed and of most controllers leave no event.
The busiest partition is only in a tooltip, a 17th table has no history, and a starting router answers 404.
