# `restore` returned a child to an erased table

The core tester, a model, reported it, and it repeated on running nodes. A cascade deleted a child, whose table was then dropped and erased. Restoring the parent
put the child's values in a `schema` conflict. It was a regression of [restoring children in dropped tables](restore-omits-children-in-dropped-table.md).

**Cause.** The search for children did not know of the erasure, and an erasure that found only tombstones made no commit.

**Fix.** The search skips erased tables, so `gc` no longer keeps their tombstones for a parent's conflict. The first erasure of a table with tombstones makes a commit.

**Test.** `internal/testing/sim/testdata/restored_former_children`.

**Cost.** A child that a restore has skipped stays deleted if the erasure is reverted later. Speed was not measured.
