# Versioned commands

## Problem

`WriteRequest` had six optional command fields, and protobuf skips unknown ones. A replica of an older release would have applied a
new command as an empty write, or a mutation without its new condition, and diverged without an error.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Finding unknown fields | Direct checks for row commands, which allocate nothing, and reflection for the rest. A test walks the descriptors and fails if the direct checks omit a message | Reflection for all, on each write of each replica. Comparing encoded sizes does not work, because unknown fields are retained |
| Where the version is stored | In the catalog, so a router learns it atomically with anything in the catalog that depends on it | The cluster record, which routers do not see |
| When a directory refuses older binaries | At the first start of the new one | When the version rises. A node could go back between its report and the rise, so that needs a second phase, and every local format would need a gate. The price is that going back takes an empty directory |
| Routers | They hold the version back while one has asked for the catalog in the last 15 s | Ignoring them, the first plan. They are upgraded last, and would have been refused while they still served |

The 15 s are a timeout, not a proof: routers have no records. One that is cut off for longer keeps its old catalog.

## What failed

The learned version was first a field of `identity.json`. The previous release parses that file strictly, so it refused the directory
with `unknown field` instead of the format version. The upgrade test found that; the version is now the name of an empty file.
