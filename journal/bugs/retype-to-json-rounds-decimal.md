# A retype to JSON rounded numbers

The merge tester, a model, found it on running nodes. 12345678901234567.0123456789 became 12345678901234568, with no error.

**Cause.** The conversion to JSON had no test for lost digits.

**Fix.** Each number of the document must come back unchanged. Otherwise the value does not fit, and a local retype fails with 1265.

**Test.** `internal/testing/sim/testdata/retypes`.

**Cost.** It is part of semantics version 3. Values that an earlier retype rounded still show rounded, with conflicts that hold their digits; see
[the upgrade bug that the first fix caused](upgrade-nulls-retyped-json.md).
