# A shedding router kept a queue of seconds

- **Found by:** A model that did not write the code, by tracing the rounds of a router with one CPU under joins of six dependent reads. No release had it.
- **Symptom:** At three times its capacity the router served 24 to 66% of it, and about half of another shape's reads failed. That probably was [the queue of 0.4 s](router_sheds_backlog_that_it_can_serve.md#what-remains). The earlier start of shedding had it too.
- **Cause:** The admitted backlog took over six rounds, so it counted as [overhead](router_sheds_nearly_everything.md). That ended the shedding during the overload, and raised its target to up to 330 ms for 30 s.
  Beside long queries, in contrast, the shortest round underestimated the overhead, and most reads were refused long after a burst.
- **Fix:** The overhead is the median round, and a far shorter round resets it. With 256 refusals in a round, shedding ends only once the rounds miss the raised target too.
- **Cost:** Beside long queries, a burst is shed for at least six more rounds.
- **Test:** `TestShedderKeepsTheQueueShortAfterALongBacklog`. The median has no test.

| One CPU of a shared machine, 5,000 connections, from second 5 on | Before, with either start (six runs) | After (two runs) |
|---|---|---|
| Joins: share of the capacity served | 24 to 66% | 61, 68% |
| Median of the served joins, s | 0.8 to 3.5 | 0.2 |
| Median of a refusal, ms | 48 to 467 | 11 |
| Failed reads of another shape, of 450 | 71 to 241 | 0 |
| End of the refusals after a burst beside three long queries, s | 12 or more (four runs) | Under 2 (four runs) |

Point reads of 0.4 ms at 1.5 to 3 times the capacity, also with pauses of up to 200 ms, got 61 to 95% with the earlier start and 74 to 95% with the later one, in six alternate runs each. A median refusal took 11 to 41 ms, and refusals ended within 1 s of the overload.

**Failed attempt:** Lowering the overhead to a shorter round's duration left the target near the usual round beside long queries, so one run of three did not recover.

**What remains:** The admitted backlog still has to run. With an expression of 180 operators, either start served 12 to 28% for about 10 s; see [the plans](router_sheds_backlog_that_it_can_serve.md#what-remains).
In two of five runs with pauses and the later start, one of them with this fix, some reads still waited 2 s after second 5. That was not traced; neither run with the earlier start had it.
