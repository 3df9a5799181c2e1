# Design decisions

Each file gives a problem, the options that were tried, and the reason for the choice. [bugs](bugs) has one file for each bug.

## Keys, splits and moves

- [Values, collations and keys](values-and-keys.md)
- [Width of the last hash](last-hash-width.md)
- [The load model](load-model.md)
- [When to split a hot value, and how many ways](hot-split.md)
- [Answering a step with one plan](one-plan.md)
- [Spreading large values before they are hot](large-values.md)
- [Moving a hot seller's pieces from saturated stores](stop-and-stream.md)
- [Snapshots and merges](snapshots-and-merges.md)
- [Scatter width against batching](scatter-width.md)
- [Balancing that stops](balancing.md)
- [The controller: what it persists, and how it stays under one core](controller.md)
- [Getting the partition map to 1,200 routers](route-distribution.md)

## Replication and failures

- [The shared Raft log](raft-log.md)
- [Quorum reads against leases](reads.md)
- [Applying a retried write once](deduplication.md)
- [The 2 s failover](failover.md)
- [Catching up from the log](catch-up.md)
- [A large move with history and the feed](large-move.md)
- [Old, empty and cloned disks](old-disks.md)
- [Proving a restart current](restart-marker.md)
- [A replica's missing state](missing-state.md)
- [Disks of sole voters](sole-voters.md)
- [A demoted store returns as another fails](substitution.md)
- [Slow and unreachable stores](slow-stores.md)
- [Starting routers without a controller leader](catalog-copies.md)
- [Versioned commands](cluster-version.md)
- [A consistent backup without MVCC](backup.md)

## Transactions and queries

- [Transactions across partitions](two-phase-commit.md)
- [Row locks](row-locks.md)
- [Prepared increments](prepared-increments.md)
- [Backoff after a conflict](conflict-backoff.md)
- [Shortcuts that skip a validation or a lock](validation-shortcuts.md)
- [Consistent queries without row versions](consistent-queries.md)
- [A seller's newest orders](ordered-scans.md)
- [The computing in a list and in an order](list-cost.md)
- [Lists of a hundred pieces from a thousand routers](wide-lists.md)
- [Retention, copies and tables without a key](large-writes.md)
- [Global secondary indexes](global-indexes.md)
- [Column changes without a copy](column-changes.md)
- [Explicit AUTO_INCREMENT values in another router's block](auto-increment.md)
- [Named locks](named-locks.md)

## SQL

- [The MySQL listener: our own packet loop](mysql-listener.md)
- [The SQL engine: which parts of go-mysql-server to use](sql-engine.md)
- [One lexer and one parser](parser.md)
- [Cached plans for point statements](plan-cache.md)
- [Cached plans from the engine's planner](templates.md)
- [Reusing the engine's plans](plan-reuse.md)
- [Values and conversions, measured against MySQL 8.4](value-conversions.md)
- [Comparing the structure of writes with MySQL](write-structures.md)
- [Corner cases of sessions, transactions and loads](session-rules.md)
- [Accounts](accounts.md)
- [Confirming views and grants](view-confirmation.md)
- [Connection ids and character sets](connection-ids-and-character-sets.md)
- [Router memory](router-memory.md)

## Speed

- [Transport: frames on TCP](transport.md)
- [Small requests as datagrams](datagrams.md)
- [The cost of applying a write](apply.md)
- [Applying entries when rows are on disk](parallel-apply.md)
- [Store and router CPU](store-cpu.md)
- [From the client's socket to the store's handler](router-cpu.md)
- [What an idle store costs](idle-cost.md)
- [Disk reads for a key that is not cached](table-layout.md)
- [Proving a hot seller's new orders absent](key-ceilings.md)
- [The order mix on data that is on disk](cold-data.md)
- [Reads during moves, flushes and compactions](background-work.md)
- [Overload](overload.md)
- [Retries that keep a link saturated](retry-congestion.md)
- [Requests for replica sets without a quorum](quorum-loss.md)
- [Overload by bulk writes, wide commits and a router's CPU](overload-by-cost.md)
- [The recovery test for every limit and trigger](recovery-test.md)

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [The target's load on separate machines](full-load.md)
- [The target's load again, after the fixes for 300 stores](full-load-repeated.md)
- [The baseline](baseline.md)
- [The load generator](load-generator.md)
- [A benchmark that varies](varied-benchmark.md)
- [Comparing with other databases](peers.md)
- [Runs on separate machines](real-machines.md)
- [One-machine measurements of f897b38](measurements-f897b38.md)
- [Scale measurements up to f897b38](scale-f897b38.md)
- [What the fixes of cluster version 3 cost the sale](cost-of-fixes.md)
- [Load history and unknown state](load-history.md)

## Tests and structure

- [Deterministic simulation](simulation.md)
- [Faults on real processes](chaos.md)
- [Testing the safety rules directly](safety-scripts.md)
- [Known kinds of fault and their tests](fault-coverage.md)
- [Restoring weakened fault tests](restored-tests.md)
- [The promise check](promise-check.md)
- [The wrong answers of f897b38, and the test of each](reported-defects.md)
- [Suspected wrong answers](leads-answers.md)
- [Suspected faults in upgrades, limits and the operator's commands](leads-operations.md)
- [Suspected faults in SQL, snapshots, schema changes and dumps](leads-sql.md)
- [Suspected faults in archives, restores and the runtime](leads-archive.md)
- [Limits without a fix](limits-without-a-fix.md)
- [Documents that promised different things](disagreeing-documents.md)
- [One owner for each piece of state](type-split.md)

## Cluster version 4

- [Account limits and SET GLOBAL](account-limits.md)
- [A primary key that is added after the rows](added-primary-key.md)
- [The barrier](barrier.md)
- [A purge or backfill as one statement](batched-changes.md)
- [Bulk loads that ingest table files](bulk-load.md)
- [The copy of an import](import-copy.md)
- [The change feed](change-feed.md)
- [Following a MySQL binlog, verifying, and the cutover](import-follow.md)
- [Commit timestamps](commit-timestamps.md)
- [The CPU time of a request](request-cost.md)
- [Foreign keys, CHECK constraints, generated columns and views](constraints.md)
- [Schema jobs that end, and the three definitions of an ALTER](schema-jobs.md)
- [Continuous backup](continuous-backup.md)
- [What the archive takes for evidence](archive-evidence.md)
- [Several streams of the change feed](feed-streams.md)
- [The change feed at 60,000 partitions](feed-at-scale.md)
- [Backups of small partitions](small-partition-backups.md)
- [Scans and snapshots over many stores](wide-scans.md)
- [What grows with the fleet](fleet-limits.md)
- [Power loss, a zone and 51 stores on separate machines](fleet-runs.md)
- [The target's load on separate machines](full-load.md)
- [Zones, reboots and crash loops](fleet-liveness.md)
- [The loss and return of a zone under load](zone-loss.md)
- [The controller while requests time out in all routers](controller-overload.md)
- [Elections on slow links](slow-elections.md)
- [A starved voter beside a lost zone](late-peers.md)
- [Lists at an apply timestamp](list-snapshots.md)
- [Lists from a view of the newest rows](list-views.md)
- [Lists beside slow pieces and changing leaders](lists-during-moves.md)
- [Values that only seemed hot](false-hot-values.md)
- [A limit on slow stores](slow-store-limit.md)
- [Budgets for handovers and retries](remedy-budgets.md)
- [Waiting for an election instead of polling](election-waits.md)
- [Keeping leaders still on noisy hosts](planner-at-rest.md)
- [A backup beside the change feed](backup-beside-feed.md)
- [The archive against its targets](archive-targets.md)
- [Lossy stores, and majorities beside missing stores](gray-failures.md)
- [The held rate of a step, against the last release](held-rate.md)
- [History on demand](history-on-demand.md)
- [The time for which a transaction holds a contended lock](lock-handoff.md)
- [Log-only voters](log-only-voters.md)
- [A logical plan and one cost function](logical-plan.md)
- [Spilling to disk](spilling.md)
- [Joins at the stores](joins-at-the-stores.md)
- [Ending rolling upgrades from cluster versions 1, 2 and 3](old-cluster-versions.md)
- [AUTO_INCREMENT values that ascend across routers](ordered-auto-increment.md)
- [Measured outages](outage-measurements.md)
- [Prefix indexes](prefix-indexes.md)
- [Queues that only the routers see](router-queues.md)
- [Scheduling classes](scheduling-classes.md)
- [Temporary tables and CREATE TABLE ... SELECT](session-tables.md)
- [One Go processor for a lightly loaded process](single-processor.md)
- [Fewer wake-ups for sparse traffic](wake-ups.md)
- [Snapshot transactions](snapshot-transactions.md)
- [Statement summaries of all routers](statement-summaries.md)
- [Reads on busy stores](busy-reads.md)
- [Shared frames between stores](shared-frames.md)
- [Sparse traffic and lists: the results on one machine](sparse-traffic.md)
- [Reacting to a step before its stores saturate](step-reaction.md)
- [Stalls of a store on one CPU](store-scheduling.md)
- [One budget for a store's deferrable work](store-rounds.md)
- [Queries before writes in a busy router](router-priorities.md)
- [Time zones of a replica](replica-time-zones.md)
- [Table locks](table-locks.md)
- [Errors that dump tools ignore](dump-sessions.md)
- [Types of placeholders](type-resolution.md)
- [Window frames and ROLLUP](window-frames.md)
- [What the fixes of cluster version 5 cost the sale](cost-of-fixes.md)
