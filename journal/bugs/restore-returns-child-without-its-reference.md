# `restore` returned a child without its reference

The history tester, a model, found it on running nodes. A doctor's deletion set a visit's reference to `NULL`, and the visit was deleted later. Both were restored,
and the reference stayed `NULL` unless the visit returned first.

**Cause.** The search for detached children reads only shown rows.

**Fix.** A returning row traces its own `NULL` references, and gets one back if the row that the detaching commit removed is shown or returns with it. That needs the
records of that commit, so after `gc` has removed them the reference stays `NULL`.

**Test.** `internal/testing/sim/testdata/restored_parents`.

**Cost.** No format changed. Speed was not measured.
