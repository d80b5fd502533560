# After a repair, a branch could never merge

The operator tester, a model, damaged the log record of an unsent commit on which a branch was based. `repair` gave the following commits
new IDs, and from then on the branch's merge and refresh said "sync first", which could not help.

The branch's base named commits that no longer existed anywhere, and nothing told the branch of their replacements.

A branch is a copy of the node, so `repair` now reads the branches' logs too. If one holds the damaged commit, nothing is lost or renamed.
Otherwise the node keeps a list of its lost and rewritten commits, and a branch that is based on one is refreshed with its references translated.
`TestBranchMergesAfterARepairOfItsBase` in `test/e2e` covers both.

The repair of a damaged node now also scans each branch's files; the time was not measured.

A repair of format 2 kept no such list, but the message of each commit that it rewrote names the original. If the list does not account for a branch's missing base, `repair` now reads those messages
from the node's own log, and refreshes the branch. The script `repair_of_format_2_strands_branch` shows that. If that repair rewrote no commit, or collection has pruned them, nothing tells the base from one
that a peer still holds. Such a branch cannot merge; its rows can be read and copied with SQL.
