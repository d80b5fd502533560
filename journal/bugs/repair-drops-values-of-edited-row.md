# `repair` discarded the last copy of a deleted row that had an unsent edit

The record tester, a model, found it. The servers deleted a patient and collected the tombstone, while a laptop edited the row. `repair --peer` committed that edit
under a new ID, and every node then refused `restore`, although the laptop's row had been readable.

**Cause.** `joinHistory` skipped a row with a version of a commit that the new store lacked, which is each row that a rewritten commit edits.

**Fix.** It rewinds such a row to the commits that the new store holds, and keeps those values.

`TestRepairKeepsTheValuesOfADeletedRowThatItEditsAgain` shows it.

**Cost.** One rewind for each such row.
