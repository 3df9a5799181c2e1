# Two CHECK names that differ in a dotless i counted as one

- **Found by:** A model that did not write the code, trying to break the [limits on compilation](compilation_ignores_memory_and_kill.md), which caused it.
- **Symptom:** Constraints named `sayı` and `sayi` got 3822, and `DROP CHECK` of one could drop the other.
- **Cause:** The key of the new index of names went through upper case, which joins more letters than the comparison that it replaced.
- **Fix:** The key uses Unicode's simple case folding.
- **Test:** `check_names.sql` in `test/conformance`.
