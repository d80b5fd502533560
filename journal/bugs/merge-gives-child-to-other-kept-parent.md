# A merge gave a child to another kept parent

The history tester, a model, found it on running nodes. A branch gives Bob a visit, and deletes him and Ann. The node gives Ann his code. The merge showed the visit as hers.
If the branch had added the referenced column, a child got that column's default.

**Cause.** [An earlier fix](merge-detaches-renumbered-child-of-kept-parent.md) took the node's present values of a parent for those that the branch had started from.

**Fix.** `indexViewReferences` omits a parent whose referenced value on the branch is unknown, or whose referenced column the branch added.

**Test.** The scenario `kept_parents_with_other_values`.

**Cost.** Such a child [stays detached](merge-detaches-new-child-of-recoded-parent.md), as before that fix.
