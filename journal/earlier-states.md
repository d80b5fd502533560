# AS OF and the change feed: computed on reading

## Problem

Both need each earlier state of one node, and may not slow down a returning laptop's merge. Rows already hold their superseded versions
(prior-values.md), but nothing recorded which commits a node had applied together, or exactly when.

## Options

Only the last was built, so the others have no measurements.

1. **Store each change's rows.** Reading is trivial, but every merge writes each changed row twice more.
2. **Rewind rows, and store each removed index entry.** Every lookup is fast, but every merge writes more keys.
3. **Rewind rows, and derive removed index entries at the first lookup.** A write stores one small record. The first lookup of a state
   costs up to one table scan.

## Decision

Option 3. Each version gets the ordinals of the writes that added and first superseded it. AS OF selects one ordinal, and the feed compares two.

The first guess was that a row's history suffices. It lacks three things, which writes now store as notes:

- which other records' rows held a key, once a forwarding has lost them;
- which rows were suppressed;
- that a collected commit had superseded a version. Collection moves the value into the record of a concurrent, retained commit, so the
  version would seem to live until that one.

A scope's download replaces history, so a scoped node uses option 1, and only for 7 days after it has issued a cursor.

A commit inside a merge names the state after the merge, because the node never showed a prefix of it.

go-mysql-server's `VersionedDatabase` is unused: it resolves a view by its present definition. Package `asof` rewrites the statement instead.
