# JSON functions replaced a `DECIMAL` by null

A model found it while it fixed [whole doubles](json-whole-double-becomes-integer.md), and confirmed it on a running node. `JSON_SET(JSON_SET('{}', '$.a', 1.5), '$.b', 2)` gave `{"a": null, "b": 2}`. The other functions that change or merge a document did the same, and `JSON_PRETTY` made the number a string.

**Cause.** The library's deep copy returns nil for a type that it does not list. A stored document has no decimals, so only one that the same expression had built was affected.

**Fix.** Those functions get a document with a copy method of its own. `JSON_MERGE_PRESERVE` is computed here, like `JSON_MERGE_PATCH`.

**Test.** `TestJSONFunctionsKeepDecimals`, in queries and generated columns.

**Cost.** Not measured.
