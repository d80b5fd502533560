# After two retypes, a revert left the mistake shown

The history tester, a model, found it on running nodes, in an unreleased fix. Each row got a conflict, although nobody had edited it.

**Cause.** The version that the second retype wrote counted as a later edit.

**Fix.** A revert expects the conversion of the value that it undoes (`isConversionOf`).

**Test.** `internal/testing/sim/testdata/suppression_limits`.

**Cost.** An edit or deletion that is concurrent with the second retype still opens a conflict. The restored value is converted from the original
type, so it can show as 5.00.
