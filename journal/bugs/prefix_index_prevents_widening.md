# A prefix index prevented the widening of its column

- **Found by:** A model that did not write the code, running the documented changes of type on indexed columns.
- **Symptom:** A `VARCHAR(255)` with `KEY (url(20))` could not become `VARCHAR(2000)` (1071) or `TEXT` (1170).
- **Cause:** An index whose whole columns fit discarded its declared prefixes.
- **Fix:** From cluster version 5 it records and shows them. An `ALTER TABLE` after which the columns do not fit builds the index again with them.
- **Cost:** That index then serves only equalities. An index of an earlier release has no record, so drop and add it in the same statement.
- **Test:** `prefix_widening.sql` in `test/conformance/testdata`.
