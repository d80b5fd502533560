# A parent that returned to its key gave a child a false conflict

The merge tester, a model, suspected it, and a scenario confirmed it. A node gave a parent another key and then the first one again. A concurrent child
was a `foreign_key` conflict, as if the key had passed to another row.

**Cause.** The first row of a key stores no identity, so it took that of its new key, and brought that one back.

**Fix.** A row whose marks name it as the first row of the key gets that identity again.

**Test.** `internal/testing/sim/testdata/returned_parents`.

**Cost.** Not measured.
