# Cached plans from the engine's planner

## Problem

Package `fastpath` had its own grammar, reserved words, name resolution, expression tree and access planner. The two planners chose
different indexes, `EXPLAIN` showed only the engine's choice, and each new rule (hidden columns, keyset bounds) was written twice.

## Options

| Option | Outcome |
|---|---|
| Cache syntax trees, and compile for each execution | Not built. The engine costs 2.4 times the router CPU ([plan-cache.md](plan-cache.md)), and cannot leave a request pending without a goroutine |
| Make the engine's closures read their parameters from an execution | Not built. Implicit conversions and result types depend on the parameters' types and values, and operators keep state in their closures, so all of `scalar` and `query` would change |
| Compile once with untyped parameters, and read a template from the result | Chosen |

## Design

- A text statement's shape, or a prepared statement's text, goes through `syntax` and `query` like any statement. Placeholders
  compile as NULL, which gets no implicit conversion. The tree is translated for the stores by the function that the engine uses,
  and package `expression` checks the actual types at each execution. If it refuses them, the statement is compiled with its values.
- A template must use every parameter. That one rule catches the literals that are not values, such as `ORDER BY 1`.
- Equalities on the whole primary key are resolved once. Any other query runs `planAccess` with its values at each execution, so
  there is no generic plan that could differ from `EXPLAIN`. That costs 36 allocations for a seller's list.
- Stores aggregate page by page and group by bytes. Each group comes with its first row, so the router's grouping is unchanged: it
  evaluates the keys on that row, merges by collation, and adds the partial results in place of the row's values. Rows and groups
  can be mixed, which covers old stores and transactions with writes. Floating-point sums stay at the router, because they depend on order.

## Wrong guesses

| Guess | What happened |
|---|---|
| NULL passes through the compiler unchanged | Three places wrapped it or dropped the operator: dates in `BETWEEN` and row comparisons, strings, and negation. Answers stayed right, but `status = ?` was not cached. Only the count of cached statements in `TestCachedPlansMatchTheEngine` showed the last two |
| A template holds only its expressions | Their closures reach the compiler, and through it the catalog version and the session's memory account. Both references are now cleared |

## What remains

- There are two executors. Joins, sorts, lists of primary keys, computed columns and writes that read are compiled for each execution.
- `fastpath` keeps a lexer that extracts literals without allocating, beside the lexer of `syntax` and the library's tokenizer.
- Types are checked twice: by `scalar` for the router, and by `expression` for the stores.
- `EXPLAIN` says `Filter at stores` even if a template drops the whole filter because the key range implies it.
- A scan with a constant condition that is no literal, such as `1 = 1`, has no cached plan.
- Stores do not aggregate expressions, `DISTINCT` values or the entries of a global index. A join's prefix scans in a transaction run one at a time.
- go-mysql-server is still linked for the list of system variables, the column names of `information_schema`, and the account
  format of cluster version 1. The last must stay readable and writable by both releases during a rolling upgrade, so replacing
  only the first two would not remove the dependency.
