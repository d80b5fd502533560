# A reused key opens the earlier patient's children while their constraint is dropped

**Found by** the scopes tester, a model, as a lead.

**Cause.** A reference without a mark meant any row with its key once the constraint was dropped, even if it was written before that.

**Fix.** One that is older than the drop keeps its meaning.

**Second fix.** Nothing marks a reference that is written while the constraint is dropped, so it followed whichever row had the key. It now does not mean a row that took the key of an earlier one after it was written.
A child that precedes the first row with its key still follows that.

**Failed attempt.** Dating the reuse by the row's oldest version evicted a patient's visits after a `REPLACE`. An earlier row whose deletion records the scope's own root value no longer counts.

**Cost.** Without the constraint, a patient who is deleted and inserted again in a later commit gets the earlier children only once their references are written again.

**Open.** The clock misjudges a node that has not seen the reuse and writes later (`stale_reference_without_constraint_reaches_other_scope.py`). Adding the constraint again makes the reference one to the present row
(`readded_constraint_gives_child_to_other_scope.py`); the fix failed that case of its test. Both need marks on references without a constraint, which changes what each commit stores. There was no time for that.

**Test.** `TestReusedKeyBringsNoChildrenWhileConstraintIsDropped`, `TestReusedKeyBringsNoChildThatWasWrittenWithoutConstraint`, `reference_without_constraint_reaches_other_scope.py`.
