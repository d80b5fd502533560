# Key updates of format 2 showed a deleted row

The operator tester, a model, found it on running nodes. A laptop that had not upgraded changed a row's key twice, or inserted another row under the old key. An upgraded server
deleted the row. It stayed shown, also after `keep`.

**Cause.** Format 2 writes no marks, so a moved row was recognized only if the commit that recorded the move had written it.

**Fix.** A move without marks is also followed through keys that no other row has had, where the row can be no other. It is still not followed if another row had the new key before,
and a later commit has written the old key or moved the row again.

**Test.** `TestDeletionSuppressesRowThatFormat2Moved`.

**Cost.** It is part of semantics version 3. Speed was not measured.
