# A branch's edit of a retyped group column conflicted

The core tester, a model, found it on running nodes. The value was in the conflict. It was a regression of the fix that keeps a group write from undoing a conversion, which changed a value silently and was worse.

**Cause.** `relate` contested every conversion in a group, also that of a column which the branch had assigned.

**Fix.** It contests a group's conversions only if the branch repeats a value that one of them changed.

**Test.** The last scenario of `internal/testing/sim/testdata/retypes`.

**Cost.** No format changed. Speed was not measured.
