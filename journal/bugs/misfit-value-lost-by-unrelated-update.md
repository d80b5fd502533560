# An unrelated write destroyed a value that did not fit its type

The merge tester, a model, found it on running nodes. A `schema` conflict held a value that showed as NULL. An update of another column of its group,
a key update or a `DELETE` removed the value and closed the conflict.

**Cause.** The operation builder counted the value as seen, and wrote the NULL that stood for it.

**Fix.** A group write and a key update write the stored value again, under its author. A deletion or replacement leaves it, so that a `delete` or
`update` conflict holds it.

**Test.** `internal/testing/sim/testdata/unfit_values`, and the reference in the random histories.

**Cost.** Deleting such a row leaves a conflict to resolve. Speed was not measured.
