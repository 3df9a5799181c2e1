# A forget during `CREATE TABLE` blocked the table for good

- **Found by:** A model that did not write the code, by trying `store forget` beside the fix of [restart_during_creation_blocks_table](restart_during_creation_blocks_table.md). No release has it.
- **Symptom:** One store was down, and a second died just before `CREATE TABLE`. Both were forgotten without `--force`. The table never got a leader, and its `CREATE` and `DROP` never ended.
- **Cause:** The down store was a learner, so `forget` saw two voters, of which the survivor can answer for both. The creation still waited for a majority of all three replicas.
- **Fix:** The creation uses the rule of `forget`. Changing only `createMajority` was not enough, because the wait for new heartbeats counted in the same way.
- **Test:** `TestForgetEndsTheCreationOfATableBesideADownStore`.
