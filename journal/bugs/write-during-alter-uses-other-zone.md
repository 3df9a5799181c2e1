# A write during an ALTER TABLE evaluated its new rules in the writer's zone

- **Found by:** A model that did not write the code, with a row lock that held the statement, and a MySQL 8.4 replica.
- **Symptom:** The row had another date in the added column than on the replica. During an upgrade, any rule got 1235 outside UTC.
- **Cause:** Only the controller knew the statement's zone. The replica gets such a row without the column, and computes it in that zone.
- **Fix:** The transitional definition has the zone, and routers evaluate the pending rules in it. A replica always gets an offset, because a string with an offset depends on it too. Below version 5, only a rule that reads a `TIMESTAMP` or calls `FROM_UNIXTIME` is refused.
- **Cost:** During the statement, each write that is compiled loads the zone.
- **Test:** `TestWriteDuringAnAlterEvaluatesItsRulesInItsZone` and `TestRuleThatIgnoresTheZoneIsAddedDuringAnUpgrade` in `sqlengine`.
