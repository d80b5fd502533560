# A merge returned a row without the terms that its branch had never seen

A developer, a model, found it with `TestSumHistories` (seed 20381).

**Symptom.** The merge of a branch's deletion removed a difference and its revert, which the branch lacked. The branch undid its deletion, and a refresh returned the row without them.
Another node's revert of that difference was then subtracted alone, without a conflict.

**Cause.** A merge or refresh returned a row with the branch's terms only.

**Fix.** If it undoes a deletion, `returnUnseenTerms` adds the other terms of the tombstone, as a revert does.

**Cost.** Such a merge reads the row's tombstone, in a table with terms.

**Test.** That seed in `TestSumRegressions`.
