# Schema jobs that end, and the three definitions of an ALTER

Nine statements could stop the controllers or run without end, and seven left rows that violated their definition. Both kinds came from the job of an `ALTER TABLE`.

## Failures

A job is durable, and every step was repeated after every error. So a panic ended each leader in turn, and a deterministic error restricted the table for good.

| Option | Verdict |
|---|---|
| Limit the attempts of a step | An outage of a partition would fail the statement. Not built |
| List the permanent errors | That was the old design, in three places. Each new error was endless by default |
| List the transient errors, and revert after any other | Chosen. The client's errors are typed, so the list is short, and a revert is safe until the name is fenced |

A panic counts as such an error, in a step, in a batch's goroutine and in the building of an update. Steps that cannot be undone, such as a fence, still repeat.
No process recovers from running out of memory, so the job also counts the leaders that have started its expressions, and reverts at the ninth. Two rolling restarts cause six.

## Memory

All jobs share 96 open scans, 64 reads of parents, and 384 MiB for expressions. An evaluation gets 8 MiB, and is repeated with 256 MiB, one at a time, if that fails.
The first version had one pool of each, which [waiting jobs could fill](bugs/waiting-alters-block-other-alters.md).
A shared counter without reservations was rejected: whether a statement fails would depend on the other jobs.
A batch of the fill waits for memory before it locks rows, and a single row waits for its lock before it takes memory. So neither wait holds what many others need.

## Foreign keys beside running changes

Any subset of the running `ALTER`s can be committed. But a key and a name each concern two tables, so a change is validated twice: against the catalog, and against the catalog after all running changes.
An error of the first is final. After an error of only the second, the change waits and is validated again.
Making every change of a parent wait for its children's jobs, as MySQL's metadata locks do, was rejected: `ADD COLUMN` would wait for hours.
The job validates again at its start and its commit. That reverts the jobs that 088bac11 stored.

## Types and zones

The transitional definition keeps the old types, so a column now carries the type that the pending rules are compiled for. That is needed only for a change that is no widening, or that involves `BIT`.
A generated column with such an input is replaced by a new column. Refilling it in place was rejected, because a revert would have to refill it again.
The first version sent the zone only to the controller. A replica would then have computed other values in UTC, so the feed has the zone too, if a rule depends on it.

## Versions during a job

An explicit id with `AUTO_ID_CACHE` needs a new version of its table, and each version restarted the job's scans from the first row. They now continue at their key, and a job admits one revocation a second.

## Measurements

Milliseconds for 100,000 rows on three stores and four CPUs of a shared machine, in three alternate runs. With 100 rows, each took 8 to 42 ms in both builds.

| Clause | Before | After |
|---|---|---|
| `ADD FOREIGN KEY` | 730, 794, 305 | 175, 538, 304 |
| `ADD CHECK` | 234, 166, 185 | 205, 70, 192 |
| `ADD` of a generated column | 1,293, 1,329, 1,846 | 1,825, 1,754, 1,639 |
| `NOT NULL` | 58, 83, 102 | 82, 59, 84 |

`TestRandomAlters` runs pairs of random statements beside writers. It found the stripped values of a widened generated column at once, and nothing further in 40 seeds after the fixes.
Its first version sent many writes with a syntax error, which a count of the error messages showed; it now fails on one.
