# Two patients with one key of format 3 reach one scope

**Found by** the operator tester, a model, after a key collision and after a key's reuse against a concurrent edit.

**Cause.** Inserts of formats 1 to 3 have no tag, and a reused key no generation.

**Fix.** A row with different values and owners from two untagged inserts is in no scope until it is resolved. An edit that is concurrent with a row's only, untagged insert is withheld.

**Second fix.** The first rule needed the inserts' own values, which edits can supersede. Two untagged inserts and different owners now suffice.

**Cost.** A row that two nodes inserted alike in those formats, and whose owner is then in a conflict, is in no scope until that is resolved.

**Limit.** The second rule still needs the insert's own value beside the edit.

**Test.** The scripts `format_3_collision_opens_both_patients`, `edited_collision_of_format_3_reaches_other_scope` and `format_3_reused_key_discloses_edit_of_earlier_patient`.
