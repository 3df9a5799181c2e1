# A quotient of placeholders rounded a BIGINT

- **Found by:** A model that did not write the code, comparing statements here and on MySQL 8.4.
- **Symptom:** `SET big = big + ? / ?` with strings stored a rounded value above 2^53. `CAST(IF(c, ?, ?) AS UNSIGNED)` with `'2.5'` gave 2, not 3.
- **Cause:** A division did not inherit the type of its siblings. The cast wrapped its operand before it passed its type in.
- **Fix:** The cast passes its type. The quotient inherits an exact type. It is an integer, as in MySQL, if the remainder is zero, and otherwise a decimal.
- **Not copied:** MySQL truncates a quotient of bound integers: `100 * (? / ?)` is 300 with `'7'` and `'2'`, but 350 with `'7.0'` or with literals. hotsplit gives 350. `test/valuesweep` accepts MySQL's result for the same integers as numeric literals.
- **Cost:** Such a decimal has the 9 fractional digits of `1 / 3`, where the double had 16 significant ones.
- **Failed attempts:** An exact quotient of strings [failed `test/valuesweep`](nested_placeholder_rounds_bigint.md). Truncating it, as MySQL does beside an integer, was undone: another model showed that `ROUND(? / ?, 2) * 100` with `'7'` and `'2'` became 300, not 350, and that `SET n = FLOOR(? / ?)` got 1292.
- **Partly undone:** The decimal [changed ordinary results](placeholder_quotient_rounds_up.md).
- **Second fix:** A sum or difference of integers and a quotient of strings with a remainder stays a double, and also has MySQL's integer form. From 2^53 on, where a double has no fraction to keep, an integer column or a conversion to an integer takes that form. Of 7,488 generated statements, 779 more match MySQL, none stopped matching, and 931 differ as before.
- **Open:** The double remains for such a sum that is selected, compared, in a conditional or part of other arithmetic, because an expression has one type for all rows. It also remains for a string and a bound integer beside an unsigned column, and for JavaScript numbers: MySQL rounds a bound double too, and describing the placeholders as integers failed above. `TestQuotientOfPlaceholdersBesideBigint` tests the fix, and is expected to fail for a selected sum and for further arithmetic.
- **MySQL contradicts itself:** It keeps the placeholder types of an earlier execution. One prepared `9007199254740993 + ? / ?` with `'9'` and `'4'` gives 9007199254740995 at first, and the rounded 9007199254740994 after an execution with doubles. So numbers followed by strings can differ between the two. hotsplit's result depends only on the current values, and was left: the decimal and the truncation above both change ordinary results. `TestMySQLTypesPlaceholdersByEarlierExecution` shows it.
- **Tests:** `TestBoundStringIsRoundedToInteger`, `TestRoundedQuotientOfPlaceholdersKeepsItsFraction`, `TestQuotientOfBoundStringsIsExact` and `TestMySQLTruncatesQuotientOfPlaceholders`.
