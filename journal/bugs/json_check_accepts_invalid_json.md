# CHECK (json_valid(c)) stored invalid documents

- **Found by:** A model that did not write the code, inserting a lone surrogate, `1e999` and 150 nested arrays. `JSON_EXTRACT` over the table then failed.
- **Cause:** The constraint checked only the syntax, with `encoding/json`.
- **Fix:** It uses the parser of `JSON_VALID`. Constraints are stored only from cluster version 3, so no released store applies the rule.
- **Cost:** Each write of such a column builds the tree of its document.
- **Test:** `constraints.sql` in `test/conformance/testdata`, and `TestAlter/CheckRefusesDeepJSON` in `sqlengine`.
