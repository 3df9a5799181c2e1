# A router refused a backlog that it could serve

- **Found by:** `TestShedderAdmitsTheBacklogOfABurstOrAPause`, whose burst was then shortened. A model that did not write the code judged the first form right. No release had it.
- **Symptom:** After 300 ms at four times its capacity, the model's router refused 600 statements, although none would have waited for a second. A host that withholds CPU time had the same effect.
- **Cause:** [Shedding](../overload-by-cost.md#a-routers-cpu) started once rounds of 150 ms had lasted for a second in all. So a delay of 0.3 s could start it, and the start discards the whole backlog.
- **Fix:** The last two rounds, which are one statement's delay, must take a second.
- **Cost:** A mild overload is shed later. Clients whose connections keep the delay below a second are not refused at all.
- **Tests:** That test has its 300 ms again. `TestShedderAdmitsTheBacklogOfWithheldCPUTime`.

| Model with a capacity of 1,000/s, means of 24 seeds | Before | After |
|---|---|---|
| Refused after that burst | 351 | 0 |
| Refused in 30 s at 600/s, while pauses of up to 150 ms take 30% of the time | 245 | 100 |
| The same with pauses of up to 300 ms | 611 | 456 |
| Longest delay at the onset of 1.1, 1.5, 2 and 3 times the capacity, s | 0.5, 0.8, 1.3, 2.1 | 1.1, 1.3, 1.6, 2.1 |

A router on one CPU of a shared machine was stopped for up to 200 ms at a time, 30% in all, in three alternate runs. At 0.8 times its remaining capacity neither build refused anything.
In the first 3 s at 2.5 times, the p99 of the served reads was 1.5, 1.5 and 1.4 s before, and 1.9, 2.0 and 1.3 s after. In the next 5 s, 0, 0 and 0 of 250 reads of another shape failed before, and 51, 0 and 3 after.

## Failed attempts

| Attempt | Result in the model |
|---|---|
| Compare a round only with the one of the same parity | It shed the burst in 1 of 12 seeds |
| Also require that the rate of new statements has not halved | It admitted larger bursts, but 1.1 times the capacity then waited for up to 1.9 s |
| Also start as soon as a round has a quarter more statements than the last two | The onset at twice the capacity fell only to 1.5 s, and the refusals beside pauses tripled |
| Lower the quota only after three late rounds | No more was served |

A probe passes the same queue as the statements. So until the burst's work is done, it cannot tell a burst from the start of an overload.

## What remains

**Nothing was changed for the aim of serving 90% of the capacity, and this machine could not measure it.** Reads of 0.8 ms came at three times the rate of a closed loop, over 6,000 connections, in three alternate runs:

| | Before | After |
|---|---|---|
| Closed loop, reads/s | 1,313, 954, 1,280 | 1,085, 1,361, 1,125 |
| Served from second 5 on | 940, 1,070, 1,055 | 1,083, 1,186, 1,198 |
| p99 of those in the first 3 s, s | 1.2, 1.2, 1.2 | 1.5, 1.4, 1.4 |

In one earlier run after the fix, the queue stayed at 0.4 s and 54% were served. That run was not traced, but [a draining backlog counted as overhead](shedder_takes_backlog_for_overhead.md) in others.
Its profile had 28% in the garbage collector, 12% in system calls, 12% in compiling, and under 1% in the decision to refuse.
Each concurrent execution of a query needs its own compiled plan, so a long queue makes statements dearer. With an expression of 300 operators, the capacity fell to about a tenth until the admitted statements had ended.
