# Six faults in the fixes of restores

**Found by** the tester of restores, a model. Each has a script of that name in `test/knownbugs/testdata`.

| Script | Cause | Fix |
|---|---|---|
| `restored_server_forgets_commits_returned_by_bundle` | Only the last bundle could show that a peer had returned commits. | The record of the loss keeps that fact (`TestReturnedCommitsCountAfterALaterBundle`). A backup that has not been served still forgets it between commands. |
| `scoped_read_of_moved_lazy_text_fails_after_retype` | The row's birth key was found by the converted reference, which the record does not hold. | It is found by the content's hash. |
| `branch_reads_rolled_back_local_rows` | A new branch copied node-local rows that the node refused to read, and not the finding. | No branch is created until `repair`. |
| `restored_branch_delivers_table_without_trigger` | The lost copy's drop took the trigger, and only the table was delivered again. | A table that is delivered again brings its triggers. The first fix had refused such a merge. |
| `restored_branch_merges_view_without_its_table` | A view's text does not count as a need for the table. The view fails with 1356 on the node. | None: [two attempts](restored-branch-delivers-object-for-equal-word.md) returned dropped objects, and were undone. |
| `restored_scoped_laptop_waits_for_unrelated_laptop` | Downloads now name all full members, and each counts as a possible holder of lost commits. `accept-loss` ends the wait. | None: the restored laptop cannot know which of them it has synced with since its backup. |
