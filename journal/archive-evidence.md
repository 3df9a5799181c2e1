# What the archive takes for evidence

## Problem

Several bugs had one cause: the code took "not found", and the order and completeness of a listing, for facts.
Gateways, mounts, client caches and some S3 servers break each of those. Restores then exited with 0 on old rows, and the retention deleted what it had promised to keep.

## Options

| Option | Problem |
|---|---|
| Repair each source: sort, keep the error, parse the 404 | Done, but the next server has another way to omit a file |
| Repeat each request, and compare | It doubles the requests, and a cache gives the same wrong answer twice |
| A manifest of everything | Objects are immutable, so its newest version must be found by a listing too |
| Act only on what was read, and require two kinds of request to agree on an absence | Chosen |

| Decision | Its evidence |
|---|---|
| Delete | A complete backup, older than the retention, whose plan and completion were read. Only what precedes it goes, so an unseen file makes the archive keep more |
| This is the last segment | The listing has no later one, and a request for the next finds nothing |
| This is the last epoch | The listing has no later one, and the epoch has no `ended` marker |
| This segment has the target time | It starts before that time, or its predecessor was read and ends before it |
| A backup has no plan or completion | A request and a listing agree |
| A consumer's segment is gone | The listing has a later one, and not this one |

## Test

A generated test gives each request of a restore, and of a pass of the retention, each of seven faults in turn, once and lastingly.
Seven planted omissions each failed it: the sorting, the request past the listing, the marker, the predecessor, the resumed body, the kept catalog, and the required backup.
The predecessor and the catalog had no report; they came from asking what one false answer would do at each request.

## What remains

- A listing that omits the checkpoints after the last segment gives the `AUTO_INCREMENT` counters of up to a second before that segment, which are still above the restored rows. One that omits a whole cluster hides it from `restore`.
- Requests to a directory ignore their timeout. A goroutine for each would leave a blocked thread behind for each retry on a hung mount.
