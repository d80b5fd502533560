# Two patients with one key of format 3 reach one scope

**Found by** the operator tester, a model, after a key collision and after a key's reuse against a concurrent edit.

**Cause.** Inserts of formats 1 to 3 have no tag, and a reused key no generation.

**Fix.** A row with different values and owners from two untagged inserts is in no scope until it is resolved. An edit that is concurrent with a row's only, untagged insert is withheld.

**Open.** Both rules need the insert's own value beside the other. Once edits have superseded every such value, nothing tells the patients apart (`edited_collision_of_format_3_reaches_other_scope.py`).
A model reproduced it on running nodes, and had no time for a fix.

**Test.** The scripts `format_3_collision_opens_both_patients` and `format_3_reused_key_discloses_edit_of_earlier_patient`.
