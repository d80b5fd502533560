# `restore` gave a row the child of a concurrent insert of its key

The record tester, a model, found it on running nodes. A laptop inserted Bea with a prescription and deleted her. The server inserted Cy under the same key and moved him.
`restore` of Cy returned Bea's prescription under Cy, with no conflict.

**Cause.** Concurrent inserts of a key have one identity, so the child's marks accept both.

**Fix.** If the deletion and the key update superseded different inserts with different values, the deletion's children return only as proposals, each in a conflict.
That the deletion hides Cy at all is [still open](deletion-of-other-insert-hides-moved-row.md).

**Test.** The last two scenarios of `restored_key_holders`.

**Cost.** No format changed. Speed was not measured.
