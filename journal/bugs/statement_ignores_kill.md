# Statements ignored KILL and max_execution_time

**Found by** a model that did not write the code, by putting a slow expression into each clause.

**Symptom.** A window function, `HAVING`, an `UPDATE`, a filter at the router or one `REGEXP` ran on for minutes.

**Cause.** Only joins and requests to the stores looked at the statement's context.

**Fix.** It is checked for each row that is read, grouped, projected or updated, and before each operation on strings. Sorts, hash keys, `LIKE`,
`FIND_IN_SET` and JSON paths check it in their loops. A long `REGEXP` match reads its text through a reader that checks it.

**Cost.** One check of the context for each row and string operation outside templates. Not measured.

**Test.** `TestStatementsStayWithinLimits/interrupt` in `sqlengine`.
