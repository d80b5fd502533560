# A branch's repeated drop hid its writes from every other drop

A model that corrected branch merges noted it in the code, and a scenario repeated it. A branch undid a drop, deleted a row and dropped the table again. An offline node
copied the table and dropped it. The copy of the deleted row was shown, and no conflict listed it.

**Cause.** The restore and the drop cancel out, so the merge covered its writes by an acceptance, which counts for every drop of the object. After a refresh, the merge omitted the writes.

**Fix.** That acceptance records how many drops its author had seen (`Change.SeenDropCount`), and has no effect beside a further one. A merge after a refresh repeats it.

**Test.** `internal/testing/sim/testdata/branch_repeated_drops`.

**Cost.** An optional field of an acceptance, in format 3. Speed was not measured.
