# `restore` after an exchange of two keys

`TestWideIntentHistories` found three faults, and running nodes showed each. One node exchanges the keys of two rows, so after a concurrent
deletion a key has the deletion of one row and the live version of another.

**Fixed: both rows are deleted, and `restore` of one omitted its children.** It read only the deletions of its present key, which were the other
row's. It now finds the row's previous keys, by one scan of the table's moved rows, and restores the children of the deletions there. `gc` keeps
them. The test is in `internal/testing/sim/testdata/moved_parents`. The scan's cost was not measured.

**Fixed: one row is deleted, and the revert of its `restore` left it shown.** The revert repeated the earlier row's deletion only as a pending
version, which hides no moved row. It now writes it as an effective one. The test is in `internal/testing/sim/testdata/reverted_resolutions`.

**Fixed later: [the exchange is reverted, and another node has replaced one row](reverted-swap-shows-replaced-row.md).**
