# An unrelated or reverted removal hid a moved row

The rules tester, a model, found four forms on running nodes, which earlier fixes of key updates had caused. A row stayed hidden after the deletion of a new row at a key that it had
passed through, and after the revert of a `REPLACE` or of a deletion. One open conflict also made each key update scan the table.

**Cause.** Concurrent writes give one generation to several rows, and a revert gives a row a new one. A removal named only the key and the generation.

**Fix.** The removal of a row that had moved records its first key, and a returned row its earlier generations.
No scan runs if the moved row was removed under its new key.

**Test.** The scenario `unrelated_removals`. A model that did not write the change read the reference's new rules: they read the same two marks, and exempt nothing else.

**Cost.** Two kinds of mark, in version 3. Of 960 random histories on running nodes, one got worse: the revert of a `REPLACE` after a `restore` hides a row, in a conflict. That run included [a part that is undone](merge-hides-edited-row-whose-key-branch-reused.md).
The revert of a deletion under a shift leaves a needless `update` conflict. By reading, a deletion by a merge, revert or resolution lacks the mark, so a row that had moved can stay shown beside its conflict.
