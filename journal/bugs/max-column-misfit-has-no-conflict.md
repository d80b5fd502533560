# The greatest value of a `max` column vanished under a retype

The merge tester, a model, found it on running nodes. One node wrote 1000; another later wrote 5 and narrowed the column to `TINYINT`. The cell showed
5, with no conflict.

**Cause.** Only the highest version was tested against the type, although a `max` column can show any.

**Fix.** Every version of a `max` column is tested, and the conflict lists those that do not fit. `keep` stores the value that is shown.

**Test.** `internal/testing/sim/testdata/unfit_values`.

**Cost.** It is part of semantics version 3. A smaller concurrent value that does not fit opens a conflict too, since values of two types have no
order.
