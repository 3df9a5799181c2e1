# A national string is utf8mb4, where MySQL has utf8mb3

- **Found by:** A model that did not write the code, comparing the binary with MySQL 8.4 and 55885d9.
- **Symptom:** `CHAR_LENGTH(N'😀')` is 1, and 4 in MySQL. A text column stores that literal, where MySQL gives 1366.
- **Cause:** In MySQL an emoji is invalid in `N'...'`, so functions count and cut its bytes. hotsplit gives the literal the session's character set, and `utf8mb4` in a binary session.
  55885d9 has the same answer in a `utf8mb4` session. After `SET NAMES binary` it gave 4 only because it counted all bytes, also 2 for `N'é'`, where MySQL has 1.
- **Failed attempt:** Treating a national string with an emoji as bytes. Of 100 generated statements, 14 more matched MySQL, 4 stopped matching, such as `LEFT(N'aé😀é', 2)`, and 24 changed to another wrong result. MySQL counts valid characters as one and each invalid byte as one.
  A fix needs that in every string function, with results such as the empty `UPPER(N'😀é')`, and inserts that store the intended text today would fail.
- **Fix:** [Such a literal is refused](literal_outside_its_character_set.md).
