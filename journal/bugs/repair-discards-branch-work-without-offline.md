# A plain `repair` discarded a branch's work

The operator tester, a model, zeroed one sector of a table file that a node shared with its branch. `repair` without flags replaced the
node with an empty store, rebuilt the branch on that, and dropped all its edits because their rows were missing. A later `repair --peer` could not bring them back.

Branches were always repaired as if `--offline` had been given, and only after the node had been replaced.

A branch now follows the node's rule: it is refused while it has unmerged work and other nodes hold commits that it needs. The check runs
against the node's replacement before that is installed, so a refusal changes nothing. A peer that lacks those commits is refused in the
same way, and `--offline` can now be combined with `--peer`. If only the branch is damaged, `--peer` syncs the node first.

`TestRepairKeepsABranchWhoseBaseTheNodeLacks` in `internal/history/branch` and `TestRepairWithoutAPeerKeepsTheWorkOfABranch` in `test/e2e` show it.
When the node lacks commits, a damaged branch is read twice; the time was not measured.
