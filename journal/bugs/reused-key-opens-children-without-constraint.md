# A reused key opens the earlier patient's children while their constraint is dropped

**Found by** the scopes tester, a model, as a lead.

**Cause.** A reference without a mark meant any row with its key once the constraint was dropped, even if it was written before that.

**Fix.** One that is older than the drop keeps its meaning.

**Open.** Nothing marks a reference that is written while the constraint is dropped, so it follows whichever row has the key. `open/scope_owners` shows that for a plain reuse, for a node that has not seen the reuse,
and for a constraint that is added again.

**Failed attempts.** Such a reference was made not to mean a row that took the key of an earlier one after it was written. Dating the reuse by the row's oldest version evicted a patient's visits after a `REPLACE`.
Exempting an earlier row whose deletion records the scope's own root value was merged, and still left the last two routes open. A tester of that fix, a model, then found that laptops lost valid children without a warning:
after a `REPLACE` of a patient who is later transferred or pinned, or whose clinic is renumbered, after a `REPLACE` of a visit, and after a migration that renumbers the children before their parents.
The rule was undone. In the last case the children are older than the key update that gives their parent a used key, exactly as in the leak, so clocks cannot tell the two apart.
A fix needs marks on references without a constraint, which changes what each commit stores. There was no time for that.

**Test.** `TestReusedKeyBringsNoChildrenWhileConstraintIsDropped`. `transferred_patient_lacks_visits_after_replace.py`, `changed_clinic_number_evicts_visits_after_replace.py` and `renumbering_children_first_evicts_visits.py`
fail with the undone rule.
