# A call discarded the value of an `OUT` parameter

The clients tester, a model, found it on running nodes. With a placeholder as its argument, also under `EXECUTE ... USING`, the call succeeded and returned nothing.

**Cause.** An argument that is not a variable was skipped.

**Fix.** It is refused with error 1235 before the procedure runs.

**Test.** `TestOutputParameterNeedsAVariable`.

**Cost.** JDBC's `CallableStatement` still cannot read such a parameter.
