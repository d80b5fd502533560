# A check exhausted the memory of the node that merged a row

The access tester, a model, found it. One node added a check with `JSON_PRETTY` while another inserted a document 5,000 levels deep. The first died at every sync.

**Cause.** That of [the unbounded functions](string-function-exhausts-memory.md), which checks and generated columns share with queries.

**Fix.** The call now fails alike on every node, and a check that fails opens a `check` conflict.

**Test.** `TestExpandingFunctionsAreBounded` in internal/sql/engine.

**Cost.** A check that builds more than 64 MiB now counts as violated, under semantics version 3.
