# Reusing the engine's plans

## Problem

Only [templates](templates.md) were cached. Joins, sorts, lists of keys, computed columns, writes that read, and every statement of a
session outside UTC or in a `READ ONLY` transaction were parsed and compiled for each execution.

## Options

| Option | Outcome |
|---|---|
| Immutable plans whose closures take the execution as an argument | Not built. It changes every function of `scalar`, and still needs guards, because MySQL's result types depend on values |
| Share the syntax tree, and pool compiled instances that check their assumptions | Chosen |
| The same, and no templates, so that there is one executor | Measured below, by disabling them. The order mix cost 36 to 44% more |
| The same, and no templates for lists | Measured below. A list cost 32 to 33% more |

## Design

Parameters, variables, the clock and functions such as `DATABASE()` are inputs. The compiler sees an input's value only through a guard:
a function that the next execution calls again, and whose result must be the same. Most guards check only a type. Table lookups are
guards too, which covers privileges and schema versions, so any session can take any instance. After a failed guard the statement is
compiled from the shared tree, which costs less than it did before.

The index and the key ranges are still chosen for each execution, so there is no generic plan that could differ from `EXPLAIN`.

`TestReboundExpressionsMatchNewOnes` compares rebound and new expressions for every function. The differential test now repeats a fifth
of its statements with other values.

## Measurements

All routers of a run shared three stores, with data on tmpfs, and were loaded at once on 4 CPUs of a busy AMD EPYC virtual machine. Only the
comparisons count. Each cell is the router's CPU in µs for one statement, in three runs, and then its allocations. Old is commit 0ed710c.

| `hotsplit bench flash-sale` | Old | New | New, lists without templates | New, no templates |
|---|---|---|---|---|
| `--rate 1000` | 137, 121, 137; 6.3 | 129, 116, 129; 6.3 | 138, 123, 139; 7.5 | 186, 161, 185; 56 |
| `--rate 1000 --text` | 124, 120, 121; 6.1 | 119, 116, 116; 6.1 | 125, 121, 122; 7.3 | 162, 163, 164; 57 |
| `--rate 600 --mix list=1` | 399, 422, 413; 69 | 377, 399, 393; 68 | 499, 528, 523; 201 | 500, 531, 516; 201 |
| `--rate 3000`, the new router started first | 76, 75, 79; 5.6 | 74, 75, 78; 5.6 | | |
| The same with `--text` | 76, 74, 82; 5.6 | 75, 71, 81; 5.6 | | |

The order mix does the same work as before, so its gain of 0.5 to 6% has no known cause.

| Statement without a template, 8 connections | Old, text | New, text | Old, prepared | New, prepared |
|---|---|---|---|---|
| Two keys in an `IN` list | 299, 296, 308; 357 | 205, 190, 202; 186 | 311, 271, 304; 357 | 196, 173, 194; 185 |
| An order joined with its item | 510, 482, 496; 496 | 317, 321, 326; 168 | 491, 526, 471; 496 | 315, 323, 291; 167 |
| 5 of 10 rows, sorted, with a computed column | 315, 299, 309; 288 | 214, 197, 195; 115 | 350, 348, 304; 289 | 214, 214, 186; 114 |
| An `UPDATE` by key that reads its row | 571, 663, 660; 338 | 425, 507, 501; 137 | 644, 649, 630; 338 | 475, 491, 465; 136 |

The new parser and the reuse were not timed apart. The floor is the socket work of a template; the engine's 50 further allocations for a statement of the order mix
are the distance to it.

## What remains

- Templates have an executor of their own, and compile their inputs untyped. It buys the CPU above.
- A compiled instance holds the state of one execution, so it is pooled, not immutable. Syntax trees and templates are immutable.
- Package `expression` checks types again when it serializes a subtree, and the stores evaluate its code, not the router's closures. That code is
  in the Raft log, so its meaning is frozen while the router's conversions follow MySQL.
- Stores do not aggregate `DISTINCT` values, doubles, or groups by an expression.
- In a transaction, a join's scans of a key prefix run one at a time.
- `EXPLAIN` cannot show the choices that depend on the data: a join that caches its inner table after 1,000 lookups, and an aggregation that moves to the router.
