# The revert of an insert showed the deleted row that had its key

The merge tester, a model, found it with a fuzzer on running nodes. One node reverted a key update while another deleted the row, which was then hidden under
its first key. An insert of that key, and the revert of the insert, showed the row.

**Cause.** A row that a revert moves is recognized only by that revert's ID. The second revert wrote its presence again, under another ID.

**Fix.** That presence has a mark of the first revert. A row that is deleted and brought back before the other deletion arrives has no such mark, and stays
shown beside its conflict: marking every row that two reverts restore would make each look moved.

**Test.** `internal/testing/sim/testdata/reverts_of_suppressed_rows`.

**Later.** [The marks of a key update replaced that mark](repeated-revert-shows-deleted-row.md), which fixed the remaining case.

**Cost.** The mark is part of semantics version 3. Speed was not measured.
