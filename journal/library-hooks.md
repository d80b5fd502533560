# Library hooks, one lexer and the golden corpus

## Problem

Five packages changed go-mysql-server or vitess at run time: rules found by name, globals, private fields, a linked private method, and a search of the call
stack for `resolveView`. A renamed rule gave the index -1 and a panic without a name. A changed function would have changed replicated `CHECK` results silently.
Four scanners (statements, scripts, stored expressions and the plan cache) each had their own rules for quotations and comments.

## Options

- Fork or vendor the library: rejected, since the repository holds only its own code.
- Move the planner's rules into one package too: rejected. `typing` is in the lowest layer and needs hooks, and the rules import `backend`.
- Chosen: `model/hooks` holds the mechanisms, and `planner` the order of rules. Tests pin the library's whole list of rules, exercise each private field through
  the library's own code where it can be reached, and fail if another package assigns a library's global or uses `go:linkname` or `UnsafePointer`.

`model/lexer` replaces the four scanners. The script splitter reads lines, so it prefixes a line with the opener of an unclosed quotation. vitess's tokenizer remains
where its view is the question (token limits, placeholders, a literal's value) and in the replay of triggers, whose result is part of the semantics.

The corpus is named after `SemanticsVersion`, so raising the version without a corpus fails. A second test requires a case for each function that a stored
expression may call. Its results were recorded from this code: they show a change, not that the result is MySQL's.

The caches of templates and of programs each keep 4,096 entries. Neither evicted before.
