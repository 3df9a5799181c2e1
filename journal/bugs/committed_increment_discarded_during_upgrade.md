# Below cluster version 3, a committed increment could still be skipped

**Found by** the model that fixed [the same bug at version 3](committed_increment_discarded.md).

**Cause.** Old and new stores must resolve a prepared increment alike, so until the version rises they keep the old row if the schema refuses the result.

**Fix.** New nodes prevent that state.

- A new router marks no update as a commuting increment below version 3. The prepare then holds the finished row, whose resolution cannot fail.
- A new controller refuses the write guard of a type change with 1235, whichever router asks for it.
- A new leader removes that mark from an old router's request before it proposes it, unless [the row is known to stay below 512 KiB](store_upgrade_fails_carts_of_json_table.md) (`State.ScreenProposal`).
  The entry is then what a new router would have sent, so old and new replicas apply it alike. A smaller row cannot reach 1 MiB: the defaults of a table total at most 256 KiB.
- A new leader proposes no schema change while an increment of the old kind is prepared for a larger row of the table, and no guard of a type change while any is. It answers `LOCKED`, and the sender resolves the holder.

With a router of 55885d9 and new stores, `ADD COLUMN` and two increments each lost an increment in 2 of 2 runs before the leader's checks, and in 0 of 2 after.

**Rejected.** Letting the router mark only the increments of small rows: the row can grow after a lost lock.

**Cost.** Until the version rises, carts with two hot rows are prepared one at a time. With 200 clients on 4 CPUs, `bench checkout --form cart --other-items 1` made 149 orders/s
through a new router, 218 through both and 2,257 through an old one, without a failure (one run of 4 s each). One hot row is not affected.

Through an old router, the leader's check took that benchmark from 4,400–4,700 to 3,900–4,100 orders/s. With its table treated as one of large rows, it made 76 to 93, and a fifth of the carts timed out,
because the holders of a shared batch lock polled for the row. So the leader also makes batch locks exclusive while it unmarks: 120 to 243 orders/s, with 0 to 52 failures in 5 s.

**Left open, until [rolling upgrades from version 2 ended](../old-cluster-versions.md).** An increment of an old router can be skipped while an old store leads its partition.

- For two increments that together pass 1 MiB, no fix is possible. The old router and the old leader commit both entries without a new node, and a new follower that applied them differently would diverge.
- For an added column, a new controller could refuse every `ADD COLUMN` on a table of large rows until the stores are new. That was not built: it would refuse the statement for any table with a JSON column,
  an old router's `ALTER TABLE` has several steps and would stay partly applied, and the first case would remain.

**Tests.** `TestCommittedIncrementSurvivesAddedColumnAtEveryVersion` in `kvclient`, `TestTypeChangeIsRefusedDuringAnUpgrade` in `controller`.
`legacyincrements_test.go` in `statemachine`, and `TestLegacyIncrementIsUnmarkedInRequestAndLog` in `store`.
`TestCommittedIncrementSurvivesSchemaChangeDuringAnUpgrade` in `statemachine` applies the entries of an old leader.
