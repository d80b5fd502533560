# A retype turned an added column into NULL

The merge tester, a model, found it on running nodes. After `ADD dose DECIMAL(5,2) DEFAULT 1.25` and `MODIFY dose INT`, every older row showed NULL,
with no error or conflict.

**Cause.** Older rows store no version of an added column. The catalog converted the value that they show and dropped the result flag, and the
conflict rule looked only at versions.

**Fix.** The catalog keeps the value as written and whether it fits. A row that shows an unfit one is in a `schema` conflict that holds it, so a local
retype fails with 1265.

**Test.** `internal/testing/sim/testdata/unfit_values`.

**Cost.** It is part of semantics version 3. Speed was not measured.
