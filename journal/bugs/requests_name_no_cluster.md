# Requests named no cluster

**Found** by a model that did not write the code, which read the transport and then replaced nodes under running routers.

**Symptom.** A router that outlived its cluster wrote `orders` rows into the restored cluster's `refunds`, because a new cluster hands out
the same ids. Controllers on empty directories made routers take a table group for dropped, and discard commits. A dead store's address,
reused by another cluster, took 300 of 300 inserts. One controller without `--join` captured all routers.

**Cause.** Only Raft messages, snapshots and catalog replies had a cluster id. Reads, writes, route lookups and admin requests went to
whoever had the address.

**Fix.** The id is a property of the connection, so no request can forget it. A greeting frame after the handshake names the cluster and
the node, and the server checks each frame against it. A pool has one connection for each node, not for each address.

- Earlier releases ignore frames of unknown kinds, so the handshake's version stays. From cluster version 3 a store refuses a client without
  a greeting, and a client sends nothing to a server without one. Controllers answer old binaries, which exit only on a handler's refusal.
- A process without a data directory asks all its seeds and takes the cluster of most. With a tie it waits.
- A router is not ready while foreign controllers answer and none of its stores does. Exiting was rejected: after a restart it would join
  the foreign cluster. So was going unready on foreign controllers alone, which would take all routers out while their stores serve.

**Failed attempt.** The server's greeting first counted as activity of the peer, which delayed the check of a silent leader by one round
(`TestLiveLeaderIsCheckedSeldom`).

**Cost.** No round trip for a connection. A start asks each seed once, and waits up to 750 ms if no majority of them answers.

**Still possible.** A router that starts while only foreign controllers answer joins their cluster, as it must for a real replacement.

**Tests.** `transport/greeting_test.go`, `TestClientTakesTheClusterOfMostSeeds`, and on processes `test/operations/foreigncluster_test.go`.
