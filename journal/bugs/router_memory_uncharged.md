# One statement took a router far beyond its memory

**Found by** a model that did not write the code, by reading the operators and running statements against a router with 256 MiB.

**Symptom.** The router passed 1 GiB and was killed, for a window function, a multi-row `INSERT` in a transaction, a wide row, or JSON functions.

**Cause and fix.** Each of these allocated before it charged, or never charged. The last four came from running 58 such statements afterwards.

| Allocation | Now |
|---|---|
| The copy of a retained row | Charged first |
| Results of window functions | Charged |
| Rows that a write reads or locks by key | Charged to the router's budget as each response arrives, unless the caller meters them |
| JSON trees and paths | Charged, from a count of separators, while their function runs. `JSON_SEARCH` stops at 16 MiB |
| The indentation of `JSON_PRETTY` | Measured first |
| Regular expressions | Charged before translation, parsing and compilation |
| The new rows of an `UPDATE` | Charged |
| Hash keys of wide rows | Values beyond 64 KiB of key are replaced by their SHA-256 |

**Cost.** A JSON function scans its arguments once more. Not measured.

With 32 concurrent statements on that router, JSON comparisons still reached 439 MiB, `MAX` of JSON 374 MiB and `HEX` 336 MiB. They and `TO_BASE64` are now charged too.
Twelve other string functions stayed below 210 MiB.

The trees of JSON values that are [sort or hash keys](json_keys_uncharged.md) came last.

**Tests.** `TestStatementsStayWithinLimits/memory` in `sqlengine`, and `TestRowsThatWritesReadAreCharged` in `test/clients`.

A packet is charged from its header on, so a client that stopped sending held up to 32 MiB without limit. It is now disconnected after 60 s (`TestStalledPacketReleasesItsMemory`).
