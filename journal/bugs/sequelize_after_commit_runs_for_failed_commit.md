# Sequelize runs afterCommit hooks after a failed COMMIT

- **Found by:** A model that did not write the code, running checkouts with Sequelize 6.37 beside price changes.
- **Symptom:** `COMMIT` gets 1213 and the transaction's promise rejects, but its `afterCommit` hook runs.
- **Cause:** Sequelize runs the hooks in a `finally` block, whatever `COMMIT` returns. The server's answer is right. MySQL finds conflicts before `COMMIT`, so it shows this only with a lost connection.
- **Fix:** None in the server: any error or closed connection at `COMMIT` runs the hooks, and only locking every read could remove conflicts there. [Clients](../../docs/clients.md) says what to do.
