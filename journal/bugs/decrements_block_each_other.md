# Decrements blocked each other although the stock covered them

**Found by** a model that did not write the code, by testing the documented checkout beside other statements.

**Symptom.** A decrement got 1205 if it ran with autocommit, if any earlier transaction of the router had read its result back, or if a holder had scanned other rows.

**Cause.** An autocommit write took a lock that increments do not share. A prediction, shared by all sessions, chose exclusive locks. A scan upgraded every increment under its hash prefix.

**Fix.** An autocommit increment that meets a lock continues as a transaction. The prediction is deleted. A scan leaves the lock shared if its range or filter excludes the row
by columns that the increment does not assign, and the commit checks those.

**Cost.** A transaction that reads its increment back always takes a second lock request. With 16 clients on four shared CPUs, one run each: reading one hot
row back, 607 transactions/s before and 620 after; two rows, 275 and 192; autocommit and explicit decrements of one row together, 3,323 and 2,636. None failed.

**Test.** `test/rowlocks/testdata/hotsplit/decrement_{autocommit,readback,scan}.txt`.
