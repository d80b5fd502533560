# A reused key opens the earlier patient's children while their constraint is dropped

**Found by** the scopes tester, a model, as a lead.

**Cause.** A reference without a mark meant any row with its key once the constraint was dropped, even if it was written before that.

**Fix.** One that is older than the drop keeps its meaning.

**Open.** Nothing marks a reference that is written while the constraint is dropped, so it follows whichever row has the key (`reference_without_constraint_reaches_other_scope.py`).
A model reproduced it on running nodes, and had no time for a fix.

**Test.** `TestReusedKeyBringsNoChildrenWhileConstraintIsDropped`.
