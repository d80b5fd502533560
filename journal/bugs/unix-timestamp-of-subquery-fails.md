# `UNIX_TIMESTAMP` of a subquery failed

It was a known issue with a script, and failed with error 1105.

**Cause.** To find the precision of the result, the library evaluates the argument while it builds the plan, before a subquery can run and without a context. An earlier fix covered only variables.

**Fix.** Each argument that is not a literal is first converted to a `DATETIME` of its own precision, which the library does not evaluate. Text from a subquery has six fractional digits, like text from a column. A variable has those of its value.

**Test.** `TestUnixTimestampOfComputedArgument`.

**Cost.** Not measured.
