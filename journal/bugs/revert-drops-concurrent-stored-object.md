# A revert dropped another commit's view, trigger or routine

Found by the statements tester, a model. A node and its branch each replaced a function. After the merge the node's stood, with a conflict. After the
merge's revert there was no function and no conflict. Views, procedures and triggers did the same, also after `DROP` and `CREATE`, or two first creations.
Between two nodes, the revert of either replacement removed both and returned the original.

**Cause.** A `DROP` also drops the other definitions with that name, so that none of them takes it. The inverse of a creation was planned as such a drop.

**Fix.** The drop of a revert includes another definition only if that lost the name to the reverted one and its conflict was dismissed.
The revert of such a revert returns a hidden definition to its conflict. Replay is unchanged.

**Rejected.** Letting the revert of one of two replacements succeed without returning the original: if two nodes each reverted one, no definition would remain.

**Test.** `TestRevertKeepsConcurrentStoredObject` and `revert_of_merge_drops_replaced_function.py`.

**Cost.** The revert of one of two concurrent replacements is refused, because the original's name is taken. That of the standing one works after `keep`.
If a revert has passed the name to the other definition, the revert of that revert is refused too.
