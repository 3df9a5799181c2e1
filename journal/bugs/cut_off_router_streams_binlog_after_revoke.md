# A cut-off router streamed the binlog after a `REVOKE`

- **Found by:** A model that did not write the code, with a script that cuts a router's links.
- **Symptom:** A router that reached only the archive sent all 20 rows that were committed after the revocation.
- **Cause:** The dump checked the router's cached accounts, and sent no request that a node could refuse.
- **Fix:** It confirms the accounts between reading a segment and sending it. If no partition and no controller answers, the dump ends with 1213.
- **Cost:** One request to a store for each segment and consumer.
- **Test:** `TestLateRouterSendsNoEventAfterRevocation` in `internal/sql/sqlengine`.
