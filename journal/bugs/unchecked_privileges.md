# Some privileges were not checked

**Found by** the comparison with MySQL 8.4, and documented as a difference.

**Symptom.** `LOCK TABLES` and `FLUSH` needed no privilege of their own, and either `ALTER` or `INDEX` permitted every change of an index.

**Cause.** The first two change nothing on the stores. The parser gave `CREATE INDEX` and `ALTER TABLE` one node.

**Fix.** Each statement needs the privilege that MySQL requires.

**Cost.** An account that relied on this needs a grant before the upgrade.

**Test.** `testdata/privileges.txt` in `sqlengine`.
