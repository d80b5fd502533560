# `restore` gave a child to a parent that reused a value

The history tester, a model, found it on running nodes. One statement deletes Ann and Bob, while another node gives Ann his code. Restoring Ann gave her his visit.
Since merges record cleared references, it did so after a merge too.

**Cause.** `restoreRow` visited the children of the value that the surviving edit wrote.

**Fix.** It skips them if the same deletion removed another parent with that value.

**Test.** The scenario `restored_parents_with_reused_values`.

**Cost.** One scan of the deleted parents if a surviving edit changed a referenced value. Speed was not measured.
