# A cut-off router held requests after a schema change

**Found by** a model that did not write the code, by cutting a router off from the controllers and altering a table.

**Symptom.** Each request for that table gave 1213 after 10.5 s.

**Cause.** The stores refused the old schema, and only a controller could supply the new one. Ten attempts each waited a second for it.

**Fix.** A refresh that takes 200 ms also reads the stores' catalog copies, so the request is served after about a second.

**Test.** `TestCutOffRouterEndsRevokedAccess/schema_change` in `test/clients`.
