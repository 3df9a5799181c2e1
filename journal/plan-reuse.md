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

Router CPU for each statement of the order mix, with both routers loaded at once, fell by 3 to 6% in six runs.

## What remains

- Templates have an executor of their own, and compile their inputs untyped. It buys the CPU above.
- A compiled instance holds the state of one execution, so it is pooled, not immutable. Syntax trees and templates are immutable.
- Package `expression` checks types again when it serializes a subtree, and the stores evaluate its code, not the router's closures. That code is
  in the Raft log, so its meaning is frozen while the router's conversions follow MySQL.
- Stores do not aggregate `DISTINCT` values, doubles, or groups by an expression.
- In a transaction, a join's scans of a key prefix run one at a time.
- `EXPLAIN` cannot show the choices that depend on the data: a join that caches its inner table after 1,000 lookups, and an aggregation that moves to the router.
