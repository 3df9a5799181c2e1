# The syntax trees of views exhausted a router's memory

- **Found by:** A model that did not write the code, with a script against a cluster.
- **Symptom:** A query with 400 uses of a 200 KB view took a router to three times its `--memory`.
- **Cause:** Each use parsed the view without a reservation.
- **Fix:** Each use reserves its tree in the statement's budget, or gets 3170. A plan with over 1 MiB of trees is not reused.
- **Test:** `TestViewPrivileges/syntax_trees` in `internal/sql/sqlengine`.
