# A replica evaluates three kinds of rules in a wrong zone

- **Found by:** A model that did not write the code, with random `ALTER TABLE` statements and writes in three zones, which it then shrank.
- **Symptom:** The replica stopped with 1062 or 3819, or stored other values.
- **Cause:** It built the index of a virtual column in UTC. Rules from statements in two zones left no offset that reproduces a row. A string with a UTC offset did not count as depending on the zone.
- **Fix:** An `ALTER TABLE` of a table with such an index carries its zone. One that adds such a rule beside others detaches all on the replica. A rule that may parse a string as a time depends on the zone.
- **Failed attempts:** None. Preferring an offset that satisfies only the newest rules was rejected by reading: the catalog does not order constraints against columns.
- **Cost:** The replica keeps fewer rules. The collector evaluates more tables' rules, and routers compute more virtual columns on read. Such an index still breaks if it is rebuilt in another zone than that of its rows.
- **Tests:** `TestReplicaAppliesStatementsAlike`, `TestKnownIssuesOfTimeZones`.
