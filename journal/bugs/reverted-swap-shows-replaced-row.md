# A reverted exchange of keys showed a replaced row

`TestWideIntentHistories` found it, and running nodes showed it. One node exchanged two keys and reverted that, while another replaced one of the rows. The replaced
row was shown, without the children that the replacement had deleted.

**Cause.** The revert returns the row under a later generation than the replacement's, and nothing tied it to the generation that was replaced.

**Fix.** The returned row [has a mark of that generation](repeated-revert-shows-deleted-row.md), so the replacement [hides it](repeated-key-shift-shows-deleted-row.md)
as it hides any moved row. `restore` shows it with its children, and `keep` shows the replacement. Until then the key shows neither: only the highest generation can be shown.

**Test.** `internal/testing/sim/testdata/key_shifts`.

**Cost.** As for those two fixes.
