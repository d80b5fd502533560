# Some functions had no limit on their result

The access tester, a model, found it. `JSON_PRETTY` of a deep document, `EXPORT_SET` of long strings and nested `HEX` exhausted the node's memory.

**Cause.** Only a list of functions checked the limit of 64 MiB.

**Fix.** Every function that meshdb computes checks its result, and so do `TO_BASE64` and `JSON_EXTRACT` with several paths. `JSON_PRETTY`, `EXPORT_SET`, `MAKE_SET` and `CAST` to `BINARY(n)` can expand far more, so their length is computed before they run.

**Test.** `TestExpandingFunctionsAreBounded` in internal/sql/engine.

**Cost.** `HEX` of more than 32 MiB, and `TO_BASE64` of more than about 47 MiB, are now refused.
