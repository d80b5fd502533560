# A scoped laptop refused a check of its own patient in an OR

**Found by** the tester of [the fix for counts over two indexes](scoped-total-over-two-indexes.md), a model. A write with `NOT EXISTS (... WHERE (patient_id, drug) IN ((1, 7), (1, 8)))` failed with 1290 for a patient that the laptop has. So did one that names the patient in each part of an `OR`.

**Cause.** That fix judged each part of an index union by the index that the planner chose for it, here that of `drug`, and ignored the owner in the part's condition.

**Fix.** The union keeps, for each alternative, the lookups of all indexes that its equalities match. Each contains all rows of the alternative, so the part is complete if one of them is: by a held owner or a held unique key. Any other part is judged as before.

**Cost.** A scoped node looks up the owners or unique keys of each part. The time was not measured.

**Test.** `TestWriteThatDependsOnlyOnTheScopeGivesFullNodesResult` and `allergy_check_with_row_list_is_refused.py`. `TestWriteThatDependsOnOutsideRowsIsRefused` has alternatives without an owner, with an outside owner, and under `NOT`.
