# Two damaged files made a majority discard all replicas

**Found by** a model that did not write the code, by flipping one bit on each of two stores and running `hotsplit check`.

**Symptom.** Both stores set all their files aside and registered as new. Every partition was unavailable for good, although each had two undamaged replicas.

**Cause.** Any corruption marked the whole store, and the next start gave up its identity, its log and its tables.

**Fix.** The store keeps its identity and its log. It opens the damaged tables read-only, copies each replica that it can read completely to a new
database, and moves the old one to `corrupt-N/`. A missing replica gets a snapshot from any peer, and its log is kept while `corrupt-N/` exists.
If an unreadable replica has no other voter, the store changes nothing and exits.

**Rejected.** Dropping the replicas in the damaged file's key range: one file often spans all of them. Excising in place: Pebble reads the
damaged file to compute the remainder's bounds, and compactions would keep failing on it.

**Cost.** The start after a corruption copies the store's rows, and needs free space for them.

**Tests.** `TestEveryStoreWithAnotherDamagedReplicaLosesNothing` and `TestDamagedTablesOfAMajorityAreCopiedFromTheLastStore` in `store`.
