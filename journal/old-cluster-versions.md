# Ending rolling upgrades from cluster versions 1, 2 and 3

## Problem

About 48 comparisons selected what a node sends beside older ones. They kept a second `ALTER TABLE`, a second
validation of lists, a writer of the first accounts format and a screening of increments alive, and caused six known issues.
The client's unit tests mostly ran at version 1, because that was the tracker's zero value.

## Options

| Option | Judgement |
|---|---|
| Keep the branches | Every new mechanism would need a fallback for four versions |
| Require an upgrade through eff73624 | Old directories and backups would need two binaries |
| Raise the connection format | eff73624 demands an equal one, so its rolling upgrade would end too |
| Upgrade with all nodes stopped, and refuse a mix | Chosen |

## Design

Safety rests on the greeting: stores refuse a connection without one. The first leader raises the version to 4 before it serves.

The check at start exists so that an attempted rolling upgrade strands nobody. It precedes any write to the directory.

- A store waits for a controller that runs a supported release.
- A controller probes its seeds, and then listens for 3 s for a client without a greeting. A sole controller has no seeds,
  and the stores' addresses are in tables that it must not open yet. It misses old nodes that are paused or cut off.

The format of a directory and of a backup follows the cluster version. That of log segments and connections stays 1.
A directory of format 3 gives up its start ballast first, because raising the format writes a file.

## What remains

- Old log entries must apply as they did. So a resolution at version 4 carries a flag, with which an increment of version 2 is applied in place if its schema
  refuses the result. The sender sets it, because a store may not know the new version yet. Such a row can pass 1 MiB by some bytes, which backups accept.
  While a cluster is at version 3 the old rule holds, and a leader refuses schema changes until such increments are resolved.
- A promoted key never stored its name, and a conditional drop of an unknown name is refused in marked tables. At first only direct upgrades and restores marked them,
  to spare idempotent migrations; tables that passed through eff73624 kept the silent failure. The event log cannot tell those apart: it is truncated, and omits restores.
  So all tables from below version 4 are marked, and ``ALTER INDEX `PRIMARY` VISIBLE``, which has no effect in MySQL, clears the mark.
- `AddColumn`, `CreateIndex`, `DropIndex` and `UpdateTable` requests now come only from tests. Their saved jobs must still resume.

## Version 3

Its nodes needed about 30 more branches, snapshots of pinned states, a second protocol for `READ ONLY`, and a `LOCK TABLES` that blocked nobody.
Most tests of `kv/txn` ran those protocols instead of the current ones; their fake store now has a clock and a history.

- The greeting now requires the frame with the binary's version, in both directions, before any request is sent.
- A stopped cluster rises only to version 4 at once. The greeting does not bar 088bac11, which can be running in a cluster that is still at version 3.
  Raising it to 5 at once, as was done before, could send that binary commands which it does not know. The second step costs 15 s.
- Until an upgraded table's `AUTO_INCREMENT` counter has moved to its partition, a router reserves only a statement's values at the controller, so they ascend.
  Meanwhile an insert needs the controller.
- A store's clock still starts when it learns of version 4, and upgraded tables are still stamped after a barrier.
