# The revert of a revert kept a column that had been dropped

The intent oracle found it (`-survey policies`, seed 21000508). One revert undid a column's drop and an edit that the drop had not seen. Its own revert returned the edit, and left the column.

**Cause.** The returned edit counted as another commit's data, which a revert's drop must not hide. Ignoring it would have lost it: a revert writes nothing to a column that it drops.

**Fix.** The revert drops the column or table again, writes the edit, and does not accept the drop, so the `schema` conflict holds the edit again. A value written since still keeps the object.

**Cost.** The other rows that this revert changes in the dropped object get `schema` conflicts too.

**Test.** `internal/testing/sim/testdata/reverts_of_undone_drops`, and that seed.
