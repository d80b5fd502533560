# Two patients with one key of format 3 reach one scope

**Found by** the operator tester, a model, after a key collision and after a key's reuse against a concurrent edit.

**Cause.** Inserts of formats 1 to 3 have no tag, and a reused key no generation.

**Fix.** A row with different values and owners from two untagged inserts is in no scope until it is resolved. An edit that is concurrent with a row's only, untagged insert is withheld.

**Second fix.** The first rule needed the inserts' own values, which edits can supersede. With two untagged inserts and different owners, different values in any other column now suffice.

**Failed attempt.** Requiring no such values hid a patient whom two servers had imported alike and then transferred concurrently, with the visits and the conflict. A tester of that fix, a model, found it
(`equal_imports_of_format_3_hide_transferred_patient.py`).

**Third fix.** The second still hid that patient if the table had an `ON UPDATE` timestamp, which each transfer sets. The last tester, a model, found it.
Like the reference, such a column now counts only if the inserts' own values differ.

**Cost.** A row that two nodes inserted alike in those formats is in no scope while both its owner and another column without `ON UPDATE` have conflicting values.
Two patients whose owners were both edited, and whose other values are all equal except for such timestamps, count as one.

**Limit.** The second rule still needs the insert's own value beside the edit.

**Test.** The scripts `format_3_collision_opens_both_patients`, `edited_collision_of_format_3_reaches_other_scope`, `equal_imports_with_timestamp_hide_transferred_patient` and `format_3_reused_key_discloses_edit_of_earlier_patient`.
