# A scratch table blocked a restored branch's merge

The manual listed it as a limit, and a fixer, a model, reproduced it on running nodes. A branch was backed up with a new table, dropped that table, and was merged. The restored branch
wrote to the table. Its merge, refresh and deletion were then refused, with all its other work. An added column did the same.

**Cause.** A merge omits a table or column that the branch has created and dropped, but covers those commits. The restored copy took the creation for delivered.

**Fix.** If another copy has merged the branch, a merge or refresh creates each live object that the node lacks and that the unmerged work writes or names, and those which that object needs. It delivers all the branch's
values in them, as after the revert of a merged drop. That is also what the node gets if the restored branch merges before its first sync. An object that no new work needs stays omitted.

Two more faults had the same cause. Dropping such a table on the restored branch opened a `schema` conflict. A refresh before the first sync delivered the table without its older rows, because they counted as merged.

**Cost.** Such a merge reads the branch's merged commits again. The refusal remains for a branch that `repair` has rebuilt, which lacks them.

**Test.** `internal/testing/sim/testdata/restored_branches_with_scratch_objects` and `fixed/restored_branch_is_blocked_by_scratch_table.py`.
