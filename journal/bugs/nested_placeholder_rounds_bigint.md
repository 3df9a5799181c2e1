# A nested placeholder rounded a BIGINT

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** `SET big = big + -?` and `big + ABS(?)` with `'4'` computed in doubles and stored a rounded value above 2^53.
- **Cause:** Only a placeholder that was itself an operand took the type of its siblings.
- **Fix:** An operation on placeholders alone keeps its builder, and is built again once a sibling, a comparand or the assigned column gives it an exact type. A bound NULL takes that type too, with a decimal scale of 30 (`TestBoundNullBesideDecimalHasMaxScale`; `test/valuesweep` with seed 7 found it missing).
  Templates leave `-?` and `? + ?` with a bound string to the engine.
- **Not copied:** MySQL gives 1690 for `unsigned + -?`. hotsplit computes it as with a literal.
- **Failed attempt:** Passing the type into `? / ?`. MySQL then rounds the quotient, so `IF(TRUE, ? / ?, 0) * 30000` with -1 and `'12'` is 0. An exact quotient failed `test/valuesweep`.
  That was [fixed later](placeholder_quotient_rounds_bigint.md).
- **Cost:** Those statements do not run from a template.
- **Tests:** `TestNestedPlaceholdersKeepBigintExact` in `test/conformance`, and `TestPlaceholdersBesideIntegersAreDescribed`.
