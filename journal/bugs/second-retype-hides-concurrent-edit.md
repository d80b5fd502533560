# A second retype hid a concurrent edit

The merge tester, a model, found it on running nodes. It was in an unreleased fix. Two nodes ran one migration that retypes a column twice, and the
conversion of the old value outranked that of an edit. A branch's edit lost to a conversion too.

**Cause.** Each conversion ranked by the clock of its own commit, and a branch merge took it for an edit.

**Fix.** A conversion records the clock of the value that it converts, and ranks by it, below a concurrent merge or revert. A merge replaces the
conversion of the value that its branch replaced. Keeping the priority of the converted value was rejected: both values are usually direct, and a
conversion would outrank every merge.

The core tester, a model, then saw a branch's write of a group undo the conversion of another of its columns. Such a write now stays in a conflict.

**Test.** `internal/testing/sim/testdata/retypes`.

**Cost.** It is part of semantics version 3. A converted cell stores 17 more bytes. Speed was not measured.
