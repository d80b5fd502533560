# A copy into other column names showed a deleted row

A model that read the manual against the code found it on running nodes. A stale node ran `INSERT INTO people SELECT * FROM patients`, and `people` called a column otherwise.

**Cause.** Both the writer of a [copy's mark](sync-before-drop-returns-deleted-row.md) and its readers required similar column names.

**Fix.** Readers trust the mark. The writer also sets it if the query shows the old key in the new one, and most other columns unchanged. A row that takes only its key from a table is no copy.

A deletion records which similar tables its author had. Recording every table with such a key would soon pass the bound of four marks. So a copy into other names has a second mark, and
stays shown if any node deleted the original after copying it. Otherwise a node that moves only its own rows and empties the old table would hide another's.

**Test.** `internal/testing/sim/testdata/renamed_copies`.

**Cost.** A fourth role of the mark, in format 3. The drop of a table scans it for each newer table that has its key types and holds any copies. Speed was not measured.
