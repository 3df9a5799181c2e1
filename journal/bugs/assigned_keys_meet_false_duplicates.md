# Assignments to keys met false duplicates

- **`SET pos = pos - 1` got 1062.** Rows were updated in primary key order, while MySQL scans the unique index that `WHERE` restricts. They now follow that index.
- **An upsert merged two input rows.** Its update gave a row the id already generated for a later row, which then updated it. It now gets 1869.
  MySQL does that too, unless it has generated no value yet.
- **Test:** `assigned_keys.sql` in `test/conformance`.
