# Preparing a statement had no time limit, and took quadratic time

- **Found by:** A model that did not write the code, by preparing long expressions under an account's limit.
- **Symptom:** `SELECT 1 + ? + ? ...` with 20,000 terms had no answer after 8 s, despite `MAX_STATEMENT_TIME` and `KILL QUERY`.
- **Cause:** `COM_STMT_PREPARE` did not count as a statement, and each link of the chain searched the rest for a typed operand.
- **Fix:** It counts as a statement, and the type pass remembers resolved links.
- **Cost:** None.
- **Test:** `TestLongChainsTakeLinearTime`, `TestLimitsAndDefaults`.
