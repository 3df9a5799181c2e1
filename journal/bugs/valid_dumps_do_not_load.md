# Three kinds of the cluster's own dumps did not load

- **Found by:** A model that did not write the code, which created tables in 088bac11, upgraded, and loaded their dumps into a new cluster.

| Dump | Cause | Fix |
|---|---|---|
| A primary key on a virtual column: 3106 | `ALTER TABLE` of 088bac11 accepted it, and `CREATE TABLE` did not | In a dump it becomes a unique key, which MySQL accepts too |
| A `CHECK` on a column that became `AUTO_INCREMENT`: 3818 | The same | A dump keeps it, and the feed omits it |
| 99999999.99 in a `FLOAT(10,2)`: 1264 | Single precision raises it to 100000000.00. MySQL clamps that under a dump's `sql_mode`; the cluster is always strict | Without a strict mode, `INSERT ... VALUES` accepts the printed limit. So do the import's copy and `--verify` |

- **Cost:** A prepared `INSERT` with a literal for a `FLOAT(M,D)` is compiled for each execution.
- **Test:** `TestDumpOfAlteredTablesAndFloatLimitLoads` in `test/changefeed`.
