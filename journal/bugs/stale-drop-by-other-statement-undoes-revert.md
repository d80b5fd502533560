# A stale drop by another statement undid a revert silently

Noted with the [fix for a repeated drop](repeated-drop-undoes-its-revert.md), and reproduced on running nodes. A server dropped a table and
reverted that. A stale laptop dropped the table's database later. The table was gone everywhere, with no conflict.

**Cause.** A drop conflicts with the changes to its table that its author had not seen, but the restore of the table was not listed among those.

**Fix.** It is listed. The drop still applies, since it is a statement of its own. A `schema` conflict holds the restore, and reverting the drop closes it.
If the revert is later than the stale drop, the table stays.

**Test.** The last scenario of `internal/testing/sim/testdata/reverts_of_schema`.

**Cost.** A rule of semantics version 3, which leaves out drops of format 1 or 2.
