# The revert of a patient merge gave the survivor's edit to the other patient

The identity tester, a model, found it. An upsert of a severe allergy, found by `UNIQUE (patient_id, allergen)`, returned with the row to the other patient. So did a charge under `sum`, and an edit under `latest`. No conflict was open.

**Cause.** The revert contested later edits only if the reference was in the primary key, and only in columns with the policy `conflict`.

**Fix.** It also does for a reference in a `UNIQUE` index. Under `latest` and `max`, the earlier value gets a mark by which it competes. Under `sum`, a guard term doubts each later update whose author had not seen the revert.

**Rejected.** Contesting every row whose reference returns: an edit of a visit, which is found by its own key, means that visit.

**Cost.** Such a revert writes a pending version for each column of those rows, and each later edit of them is a conflict.

**Test.** `testdata/edits_under_other_parent`.
