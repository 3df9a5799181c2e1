# A write with LIMIT on a large table can miss a row (open)

- **Found by:** A model that did not write the code, reading the documented limits.
- **Symptom:** An autocommit `DELETE ... LIMIT 5000` searches over 250,000 keys while other transactions copy one of its rows. The copies
  precede it, since they read that row, but some remain. It gives warning 1105. No row is changed that does not match.
- **Cause:** The commit validates only the chosen rows of so large a search; see [large-writes.md](large-writes.md).

| Option | Why it was not built |
|---|---|
| Search a snapshot, as large queries do | The write commits later than its snapshot. A copy made in between is still missed, so this gives only snapshot isolation |
| Lock the rows, then search again | A row lock does not stop a plain read. A reader could see a later matching row beside the undeleted ones, which fits no serial order |
| Prepare the write, then search a snapshot | Serializable, but readers of the prepared rows would wait for the whole search, and abort it after 1 s |
| Refuse with 1197 | The last statement of every retention loop would fail, on every attempt |

A fix needs a lock at the stores that fails the statement when another write matches its filter, and that survives splits, moves and elections.

- **Test:** `TestWritesOnTableAboveTransactionLimits` marks it as a known issue.
