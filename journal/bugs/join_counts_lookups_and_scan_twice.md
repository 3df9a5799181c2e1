# A join of 210,000 keys got 1197

- **Found by:** A model that did not write the code, running an anti-join `DELETE` on this release and on 55885d9.
- **Symptom:** With two tables of 105,000 rows it ran for 47 to 129 s and got 1197. 55885d9 took 1.3 to 4.3 s.
- **Cause:** Since [an unreleased fix](small_statement_gets_1197.md), an inner table of over 100,000 keys was scanned only after 100,000 lookups. Each of those counts as three keys.
- **Failed attempt:** Trying the scan whenever the lookups have doubled, with ten keys for each. The 16,000 lookups before it still passed the limit.
- **Fix:** The keys for each lookup double too, so that table is scanned after 4,000 lookups. The statement takes 2.8 s.
- **Second fix:** Those lookups, up to 24,000 keys, still counted in addition to the scan. The join now collects its outer rows first, and [chooses before any lookup](../logical-plan.md). A correlated scalar subquery cannot, so it still counts both.
- **Test:** `TestJoinNearLimitOfScannedKeys` in `test/clients`.
