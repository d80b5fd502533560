# A new primary key discarded concurrent DDL

The merge tester, a model, found it on running nodes. A column and a `UNIQUE` index that another node had added vanished, with no conflict.

**Cause.** The change drops the empty table and creates a copy of the definition that its author saw. The drop did not conflict with earlier changes.

**Fix.** That of [the drop of a renamed table](drop-discards-earlier-rename.md). A conflict holds each statement; it is not applied to the copy,
whose columns have other IDs.

**Test.** `internal/testing/sim/testdata/concurrent_definitions`.

**Cost.** None of its own.
