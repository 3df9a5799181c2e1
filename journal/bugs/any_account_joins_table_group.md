# Any account could join a table group

**Found by** a model that did not write the code, by reading the privilege checks.

**Symptom.** An account with rights on one database created a table in another's group. It then saw that group's load, and blocked its owner's splits.

**Cause.** `CREATE TABLE` checked no privilege on the group.

**Fix.** Joining needs `CREATE` or `ALTER` on each table of the group. Without that, `CREATE TABLE ... LIKE` gives the copy a group of its own. An empty group has no owner, and anyone can join it.

**Test.** `TestJoiningTableGroupNeedsRightsOnItsTables` in `test/clients`.
