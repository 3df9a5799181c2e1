# A generated CHECK name took an explicit one

- **Found by:** A model that did not write the code, loading a dump back from MariaDB, which prints an unnamed constraint before `t_chk_1`. It got error 3822.
- **Cause:** Names were generated in the order of the clauses.
- **Fix:** They are generated after the explicit ones are known.
- **Test:** `TestAlter/CheckNamesAreUnique` in `sqlengine`.
