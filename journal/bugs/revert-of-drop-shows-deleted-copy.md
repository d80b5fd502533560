# Undoing the drop of a copied table showed a deleted row

The merge tester, a model, found it on running nodes. It was in an unreleased fix. The hidden copy returned, and no conflict remained.

**Cause.** A copy is suppressed through the `schema` conflict of its original, which exists only while the old table is dropped.

**Fix.** The commit that undoes the drop adds a deletion to each hidden copy, whose values stay in a `delete` conflict. Its revert hides them as
before. Suppressing the copies of a live table was rejected: every pass would have to scan its deleted rows.

**Test.** `internal/testing/sim/testdata/copy_migrations`.

**Cost.** It is part of semantics version 3. The commit counts those rows. A stale copy that reaches the node only after it has undone the drop is
still shown.

A reviewer, a model, who did not write the change, confirmed that the console's test no longer expects the deleted copy, because undoing a drop does
not undo a deletion, and added the case that requires it to stay hidden.
