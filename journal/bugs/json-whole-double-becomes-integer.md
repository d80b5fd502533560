# JSON returned 1.0 as 1

The clients tester, a model, found it. `JSON_TYPE` was `INTEGER`, and Django read an int.

**Cause.** Every JSON number below 2^53 was a float64, and the library prints a whole one without a fraction.

**Fix.** The parser returns a whole double as a decimal with one fractional digit, which the library prints as written. The stored form is still JSON text. Checks and generated columns now use the same parser and containment test as queries, and grouping compares JSON by value, so that `1.0` and `1` stay one group.

The representation exposed [another bug](json-functions-replace-decimals-by-null.md). A Go type of its own was not an option, because the library's comparison refuses unknown types.

**Test.** `TestJSONKeepsWholeDoubles`.

**Cost.** A document that was stored from text has lost the distinction. One that was built from a whole `DECIMAL`, or retyped from text, now shows `1.0`, also in generated columns, which the upgrade computes again on every node. Speed was not measured.
