# Column changes without a copy

Widening a column gave 1235, and the advised copy of a large table gave 1197. Rows carry column ids and self-describing values, and keys
do not depend on a type's width. So widening, appending `ENUM` values, reordering and dropping change only the definition: 12 to 21 ms on
1,000,000 rows.

## NOT NULL

| Option | Result |
|---|---|
| Search for NULL, then change the definition | A write in between adds one |
| Change the definition, search, and revert | A router that dies meanwhile leaves NULLs in a `NOT NULL` column |
| First reject new NULLs, then search, then change | Chosen. 0.8 s on 1,000,000 rows. An interruption leaves a nullable column that rejects NULL until the next `MODIFY` |

An index key has a marker byte only for a nullable column. A column that becomes `NOT NULL` keeps the marker. The opposite change of an
indexed column would need its indexes rebuilt, and is refused.

Each stored decimal has its own scale, so a larger scale would need a conversion in every read. It is refused.

## What the frameworks' migrations needed

| Statement | From | Change |
|---|---|---|
| `CHECK (c >= 0)` on an unsigned column | Django's admin application | Accepted, because the type enforces it |
| `ADD COLUMN ... UNIQUE` | Django | Two steps |
| An indexed column becomes nullable | Both, for an optional reference | New columns outside the primary key always have the marker byte. Rebuilding instead would need two encodings of one column at once |
| `DROP COLUMN` of a longer index | Rails, to revert a polymorphic reference | The index is built without the column, then swapped in |
| Any change of type; a `NOT NULL` date without a default | A history of migrations that is replayed on an empty database | As for `NOT NULL`: reject new values, search for an old one, then change. A search comes first too, so a refusal fails no write |
