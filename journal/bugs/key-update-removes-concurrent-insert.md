# A key update took another node's equal insert along

The identity tester, a model, found it. One node inserted `(1, 'latex')` and corrected it to patient 2, and another inserted `(1, 'latex')`. Patient 1 had no allergy, and no conflict was open.

**Cause.** An unseen insert competed with a key update only if the key held a declared foreign key.

**Fix.** It always does. Three scenarios that had expected the silent result now expect the conflict.

**Cost.** Seed data that one node renumbers before it has seen the other's insert is a conflict.

**Test.** `testdata/key_groups`.
