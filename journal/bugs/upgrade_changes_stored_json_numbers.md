# JSON documents of f897b38 matched other rows after the upgrade

**Found** by a model that did not write the code, which ran the same queries before and after an upgrade.

**Symptom.** For a stored `{"price": 19.90}`, `document->>'$.price' = '19.9'` lost the row, and `JSON_CONTAINS` with a document's own text failed.

**Cause.** f897b38 stored the client's spelling and normalized when it read. 55885d9 normalizes when it writes, and took every stored spelling as normalized.

**Fix.** `Value.ParseJSON` normalizes each stored number that has no type mark. A whole document is still returned as it was stored.

**Cost.** One conversion for each number of a parsed document, and sorting by a JSON number lost its shortcut. Not measured.

**Test.** `TestJSONOfFirstReleaseEqualsNewJSON`.
