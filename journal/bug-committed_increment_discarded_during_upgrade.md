# Below cluster version 3, a committed increment could still be skipped

**Found by** the model that fixed [the same bug at version 3](bug-committed_increment_discarded.md).

**Cause.** Old and new stores must resolve a prepared increment alike, so until the version rises they keep the old row if the schema refuses the result.

**Fix.** New nodes prevent that state.

- A new router marks no update as a commuting increment below version 3. The prepare then holds the finished row, whose resolution cannot fail.
- A new controller refuses the write guard of a type change with 1235, whichever router asks for it.

**Rejected.** Marking only the increments of small rows: the row can grow after a lost lock, and by added columns.

**Cost.** Until the version rises, carts with two hot rows are prepared one at a time. With 200 clients on 4 CPUs, `bench checkout --form cart --other-items 1` made 149 orders/s
through a new router, 218 through both and 2,257 through an old one, without a failure (one run of 4 s each). One hot row is not affected.

**Still open.** An increment that a router of 55885d9 has prepared is skipped if the row passes 1 MiB before its resolution, by another increment or an added
column's default. It is also skipped if a type change begins before its resolution, which takes an old leading controller, or a router that died with it prepared before the version rose.

**Tests.** `TestCommittedIncrementSurvivesAddedColumnAtEveryVersion` in `kvclient`, `TestTypeChangeIsRefusedDuringAnUpgrade` in `controller`.
`TestCommittedIncrementSurvivesSchemaChangeDuringAnUpgrade` in `statemachine` shows the open part.
