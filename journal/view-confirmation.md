# Confirming views and grants

## Problem

A view has no partition that could refuse an outdated router, so its change ends with a revocation, after which no store answers a router that lacks it.
A statement used to compare the accounts' version after its first row, on the assumption that a store had answered by then. That gave five bugs. The check came too early
after a constant row, proved nothing for a view without tables, was skipped by batches, repeated a write that had committed, and failed snapshots after unrelated grants.

## Options

| Option | Verdict |
|---|---|
| Keep the late check, and track whether a store has answered | No extra request. But each path that can emit a row, an error or a commit must ask, and buffered writes and cached reads answer without a store. Not built |
| Interrupt the statements of a late router, as for a session's own grants | It covers only statements that reach a store. Not built |
| Refresh the catalog before each statement | It puts the controller on the data path. Not built |
| Read an empty span of any partition when the first view is resolved | Chosen. Nothing has happened yet, so a failure is a plain retry. The controller is asked only if no partition answers |

The router asks the partition that answered last, and another after each failure or 50 ms. The former 32 probes at once were too many for each query.
After the confirmation, each view is compared with the router's newest definition. A consistent snapshot keeps its own, unless a privilege on that name is newer too.
A binlog dump confirms in the same way before it sends each segment.

## Cost

Median milliseconds in three alternating runs, with one client and a cluster on three shared CPUs:

| Query | Before | After |
|---|---|---|
| By key, of a table | 0.09 to 0.11 | 0.10 to 0.11 |
| By key, of a view | 0.12 to 0.17 | 0.23 to 0.27 |
| Sum of 50,000 rows of a view | 38 to 51 | 40 to 47 |
