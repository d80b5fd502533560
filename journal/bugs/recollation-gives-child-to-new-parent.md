# A new collation gave a late child to another parent

The merge tester, a model, found it on running nodes. A `UNIQUE` value passed to another row, and both columns got a new collation. A late child then
showed under the new holder, with no conflict.

**Cause.** The mark that names the parent is found by a hash of the encoded reference. The collation changed the encoding, and a reference without a
mark accepts any holder.

**Fix.** If the referenced column has had another encoding and no mark matches, the other marks of the reference stand for it. A hash that ignores the
collation was rejected, because stored marks would stop matching.

**Test.** `internal/testing/sim/testdata/replaced_parents`.

**Cost.** It is part of semantics version 3. Speed was not measured.
