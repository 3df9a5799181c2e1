# Retried inserts used up an INT id column

- **Found by:** A model that did not write the code, repeating rolled-back inserts with the same id through another router. The table refused generated ids at 2,058 rows.
- **Cause:** A revoked block counted as one that was used quickly, so the next was twice as large, up to 2^20 values.
- **Fix:** A block grows only if at least half of it was used. Otherwise the next is half as large, down to 16 values.
- **Cost:** After frequent explicit values, a router has fewer ids in reserve for an outage of the controllers.
- **Test:** `TestEngine/RevocationsKeepValuesSmall` in `internal/sql/sqlengine`.
