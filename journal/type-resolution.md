# Types of placeholders

## Problem

A placeholder acted as the literal of its value, and each operator had patches for the cases in which MySQL differs. `LEAST(credit + ?, ?)`
stored 100 for 30. Each patch broke a neighbouring form, and templates had a second set of patches.

## What MySQL 8.4.2 does

Its response to `COM_STMT_PREPARE` has each derived type, so about 330 probes gave the rules in `resolve/derive.go`. Executions with 17 to 19 values each,
and the comments of its `check_parameter_types`, gave those in `resolve/bind.go`. Wrong guesses:

- The type comes from the first typed sibling, not from the merged type. `GREATEST` looks only at its first two arguments.
- A mismatch of one value gives every parameter the type of its value, and that lasts. A NULL's type is derived again.
- `'-2'` for an integer is a decimal, and so is a mismatch. A number for a date is converted before the check.
- `CASE WHEN ?` is text, but `IF(?, ...)` an integer.

## Options

| Option | Result |
|---|---|
| More patches | Cannot express the lasting types, or types that pass down through `COALESCE(?, ?)` |
| A pass with its own name resolution and result types | A second copy of both, which would drift |
| Rules in `resolve`, called by the compiler before each node, with a callback for a sibling's type | Chosen. Each node is compiled once. Values are converted before templates, stores or the engine see them |

Result types and the conversions of comparands are still in `scalar`.

## Where we do not follow MySQL

After `SET s = ?` has run with an integer, MySQL stores `'00123'` as `123`. It reads a bound `'10:00:00'` in `TIME(?)` as the date 2010-00-00. It misses
`t IN (?, ?)` where `t = ?` matches. `test/parametersweep/cases_test.go` shows each. We now do follow its truncation of `n * (? / ?)`, because keeping the
fraction needed a double, which rounded a `BIGINT`.

## Generated statements

The first run differed in 123 of 3,200 statements of depth 1, mostly by the first two of those behaviours. After one round of fixes, and with those two
excluded, 53 of 4,000 of depth 2 differed. Most of the rest bind a number and text to one placeholder, or are collation errors of MySQL.
