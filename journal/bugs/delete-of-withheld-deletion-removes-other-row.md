# `delete` of a withheld deletion removed the other patient

**Found by** the merges tester, a model. Dan and Eve were inserted under one key. A withheld revert meant Dan, whom another node separated. The action `delete` removed Eve, kept Dan, and closed the conflict.

**Cause.** The resolution deleted the conflict's row without asking which insert the deletion meant.

**Fix.** It is refused if each deletion of the shown row is pending and meant only separated inserts. The error gives the remedy: delete the row in `separated_to` with SQL, and resolve with `keep`.

**Cost.** The conflict's actions still list `delete`.

**Test.** `delete_of_withheld_deletion_removes_other_patient.py`.
