# `DROP COLUMN` closed the conflict of an added column

The merge tester, a model, found it on running nodes. A value that only an `update` conflict held was in no conflict after the drop.

**Cause.** `hidesValue` compared only stored versions, and the value had lost to an implied default.

**Fix.** It counts a shown implied version. Accepting the drop stores that version, so undoing the drop shows it again. A default that had lost opens
no `schema` conflict.

**Test.** `internal/testing/sim/testdata/implied_versions`.

**Cost.** It is part of semantics version 3. Speed was not measured.
