# Undoing a shift of keys hid a row that nobody had deleted

The record tester, a model, found it on running nodes. One node shifted all keys and undid that, by a revert or the opposite shift. Another deleted a row under its shifted key.
The row that had returned to that key was hidden too, and `keep` removed it.

**Cause.** A row that returns to a key counts every generation since its first as its own, also those of the rows in between.

**Fix.** A deletion does not hide the returned row if its mark names another first key, and the return records where the deleted row went. It suppresses that row instead.

**Test.** The scenario `undone_shifts`. The reference and the check for deleted rows that are shown read the same two marks.

**Cost.** A merge rule of version 3; speed was not measured. A deletion by a merge, revert or resolution lacks the mark, and still hides both rows, as does one that missed two shifts.

A reviewer, a model, who did not write the change, found that check too loose: it excused a deletion by the marks alone. It now also requires the record of the deleted row's move.
The intent oracle, which reads no marks, is unchanged. Of 3,000 wide histories from seed 70,000, the same four fail with and without the fix.

The reviewer also ran 2,400 random histories around an undone shift and a deletion on three running nodes. Those that hid an undeleted row fell from 1,022 to 515, and the same
144 showed a deleted row. Those that showed a row under two keys rose from 246 to 278; in the cases that were read, two nodes had moved it. Conflicts were not checked.
