# A number read through a generated column was not tracked

The clients tester, a model, found it on running nodes. Two nodes read `tablets`, which is `boxes * 20`, and each set `boxes` from 10 to 9. The merge showed 9 without a conflict.

**Cause.** `readNumbers.addColumns` recorded only the columns that a scan returns.

**Fix.** It also records the numbers from which those are generated.

**Cost.** Equal constants that follow such a read now open a conflict, as they do after a direct read.

**Test.** `TestEqualWritesConflictOnlyIfComputedFromTheCell`.
