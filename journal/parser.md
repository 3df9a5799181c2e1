# One lexer and one parser

## Problem

Four scanners had to agree on what is a string or a comment: the splitter of multi-statement queries, the plan cache's lexer, a lexer that
rewrote the text, and the library's tokenizer, which read the result. The rewriting stood in for grammar: `FOR SHARE` passed as a table
named `for share `, `ANY` as a function and `GLOBAL INDEX` as an index comment, and a name such as `plan` was quoted after matching the
text of a syntax error. go-mysql-server was linked for two lists and the account format of cluster version 1.

## Options

| Option | Outcome |
|---|---|
| Use the library's tokenizer everywhere | Not built. It allocates for each token, and misreads `1--1` and `'\%'` |
| Our own parser for the library's syntax tree | Not built. The tree has hundreds of fields that hotsplit must check for absence, and no place for the clauses above |
| Our own lexer, tree and recursive-descent parser | Chosen |

## Design

- The lexer decides which literals are parameters, so the cache key and the parser cannot disagree. Literals in a select list stay in the
  key, because they name result columns.
- Consuming a literal as syntax, as in `CHAR(3)` or `ORDER BY 2`, records its value as fixed. That is the default of the function that
  skips a token; only the reader of expressions makes a parameter, and a parameter node holds no value. A new clause is thus safe unless it opts out.
- The parser lists the column names of a query. Before, a search of the text did, so `COUNT(*)` or a product disabled covering indexes.
- The account format is FlatBuffers. A codec of 170 lines reads and writes the fields that have an effect. One rule was visible only in
  the library's loader: of two grants with the same spelling, the last one counts.

## Checks

| Check | Result |
|---|---|
| 49,549 strings from the tests of both libraries, with each keyword in nine positions, on the old and the new parser | 17,734 parse on both and 2,136 only on the new one. 2,170 that parsed are now refused by the parser, with 1235 or 1290. 480 became syntax errors |
| Those 480 on MySQL 8.4 | 301 are syntax errors there too. Two groups had worked and were restored: a reserved word before a dot (`order.id`) or in an `INSERT`'s column list. The others that were read name features that hotsplit refuses, or oddities such as `AUTO_INCREMENT = 19.9` |
| 46 default expressions, formatted by one parser and read by the other, both ways | All parse, to equivalent text |
| 500 random sets of accounts, encoded by one codec and decoded by the other, both ways | Equal |

That comparison saw only whether a statement parses, and its reading missed `TABLE t` and the types `LONG`, `MIDDLEINT` and `FLOAT8`, which had
worked. A later comparison of results found those, and three wrong answers: `ORDER BY +1` was no position, `_binary'a' 'b'` read `'b'` as an alias,
and an `ORDER BY` after a parenthesized block saw the block's tables. All are in `testdata/syntax.txt` now.

The new parser accepts a few invalid statements, such as `DEFAULT RAND()` without parentheses, and more names without quotes than MySQL.

## Measurements

| | Before | After |
|---|---|---|
| Binary, from `go build` | 91.2 MB | 47.6 MB |
| Shapes of an order and a read, `BenchmarkShape`, three runs | 2.4, 2.0, 1.7 µs | 1.8, 2.2, 1.9 µs |

[plan-reuse.md](plan-reuse.md) has the router's CPU.
