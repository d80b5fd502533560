# A view vanished after a repeated migration on a branch

The migrations tester's fuzzer, by a model, showed it. A migration defines a view as A, B, and A again. One node ran the first two steps. Another ran them on a branch, merged it, and ran the third. After a sync there was no view and no conflict.

**Cause.** The merge omits the creation and drop of A, so the third step took the ID of the first, which the other node had dropped. [The rule for such creations](opposite-migrations-remove-constraint.md) compares what they replace, and
ignored a creation that replaces nothing, since formats 1 to 4 do not record that.

**Fix.** A creation of format 5 says so. The view stays, with that rule's conflict.

**Rejected.** Reserving the omitted ID, as for a scratch column: an index that a branch has only tried would then be doubled when two nodes create it.

**Test.** `TestViewThatAMergeOmittedCanBeCreatedAgain`.
