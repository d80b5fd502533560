# A restored branch overwrote a later merge of itself

The operator tester, a model, found this. A branch was backed up, edited and merged. On the restored copy, which showed the older value,
an edit of the same cell replaced the merged value on every node, with no conflict. A live backup can hold such a pair by itself, because
it copies the branches before the node.

A merge treated every version that an earlier merge of the branch had written as the branch's own. It never asked whether this copy held
the commits that were merged.

A merge now counts as the branch's own only if the branch holds its position. The values of any other are edits, unless the branch itself
holds the same value from before, so that continuing work on a restored branch opens no needless conflict.
`TestRestoredBranchAgainstLaterMerge` in `internal/history/branch` shows both. The fix changes no format; its speed was not measured.
