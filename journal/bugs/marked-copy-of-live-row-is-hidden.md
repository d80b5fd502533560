# The copy of a row that nobody had deleted was hidden

The tester of the merge rules, a model, found three forms on running nodes, in [an unreleased fix](sync-before-drop-returns-deleted-row.md). In the first two, `keep` on the old table's conflict deleted the row.

| What hid the copy | Fix |
|---|---|
| Another node deleted an earlier row with the key. | Only a deletion of the key's latest generation counts, and none beside an insert that it had not seen. |
| Another node changed the row's key. That counted if several nodes had created the new table, although none had copied the row under its new key. | A key update never counts. |
| A branch reverted the deletion of the copy, and its merge delivered the row with the mark of a copy. | A merge removes that mark from a row that a revert or a resolution brought back. |

**Test.** The last two scenarios of `internal/testing/sim/testdata/marked_copies`.

**Cost.** If the node that changed the key copies the table too, the row is shown under both keys, as in format 2. Hiding the old one only while the new one exists would return it when that is deleted.
