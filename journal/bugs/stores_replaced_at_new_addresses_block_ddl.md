# Dead stores blocked DDL without saying so

**Found** by a model that did not write the code, which rebuilt two of three stores at new addresses while a controller was down.

**Symptom.** `CREATE TABLE` never returned.

**Cause.** The absent controller may start a router from its old list of stores, so a change must reach half of that list. Two of its three were dead.

**Fix.** The rule stays, because without it that controller could bring back a revoked grant. After 20 s the statement ends with 1180, which says that the change
is committed and names the remedy: start or remove the nodes that are down.

**Test.** `TestSchemaChangeSaysWhenItCannotBeCopied`.
