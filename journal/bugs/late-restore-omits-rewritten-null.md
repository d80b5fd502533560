# A late `restore` omitted a child whose `NULL` was written again

The history tester, a model, found it on running nodes. After `gc`, the child's reference stayed `NULL`, with no conflict.

**Cause.** A key update or a write of the column's group writes the `NULL` again. Once the records are collected, nothing connected that version with the deletion.
A sibling used to cause a refusal, which hid the bug unless every child was rewritten.

**Fix.** A repeated `NULL` reference names the commit that first wrote it, and keeps the marks of the reference that it cleared. With those marks the restore
reattaches the child. Without them it is refused, as for a `NULL` that was not repeated.

**Test.** The scenario `late_restores_of_repeated_nulls`. The tester's two scripts passed on running nodes.

**Cost.** A new mark of version 3: 33 bytes in each such `NULL`, or 49 with the cleared reference, until the cell gets a value. Speed was not measured.
A `NULL` that format 1 or 2 repeated has no marks.
