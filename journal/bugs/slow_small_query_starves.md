# A small query that computed for over a second always got 1213 beside a writer

**Found by** a model that did not write the code, with a checker of recorded client histories.

**Symptom.** An autocommit join of 9,800 keys failed 4 times of 4 beside 10 updates a second. Over 25,000 more rows it succeeded.

**Cause.** A blocked writer ends a query's read locks after 1 s, so they cannot protect a longer run. At the timeout only a list went on to a snapshot.

**Fix.** From cluster version 3 on, every query does. The snapshot starts with the sellers that the last attempt read, so that a lookup by key does not add its table group.

**Cost.** That join takes 1.9 s alone and 5.7 to 6.9 s beside the writer, because it runs three times. Its locks still delay a write by 1 s, as before.

**Test.** `TestSlowQueryOfBusyRowsRunsOnSnapshot`.
