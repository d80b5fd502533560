# A revert left a restored row without values

Seed 14762 of `TestRandomHistories` found it, once another fix had changed that history. A resolution discarded a deleted row's edits, a revert returned them, and `restore`
showed them. Reverting that revert then left the shown row without any value.

**Cause.** The revert of a repeated deletion withdrew its values, assuming that the row was still deleted.

**Fix.** A cell of a shown row keeps them unless it has another value. The revert of an added deletion shares that rule.

**Test.** That seed is among the regression seeds. It was not reproduced on running nodes.

**Cost.** No format changed. Speed was not measured.
