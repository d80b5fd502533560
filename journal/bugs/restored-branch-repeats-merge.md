# A restored branch merged its old commits again

The operator tester and the history tester, both models, found this separately. A branch was backed up, edited again after a restart,
and merged. After a restore the node regained the merge, but the branch listed its old commits as unmerged. Merging them put old values
over the newer ones, and brought a deleted row back, with no conflict.

A merge recorded only the branch's last commit. The restored copy had never heard of that commit's epoch, so it could not follow the
path back to its own commits. A refresh after the backup had the same effect by another route: it gave the branch a new ID, under which
later merges were recorded.

A merge now records the last commit of every epoch that it delivers, under the branch's first ID. A refresh carries the tips of the work
that it copies in the manifest, until a merge records them. `TestRestoredBranchAgainstLaterMerge` in `internal/history/branch` covers restarts and refreshes.

The cost is one commit ID for each epoch in a merge's record, and two optional fields in the manifest. A merge of format 1 or 2 has no
tips. A restored branch then still lists those commits as unmerged, but their values only open conflicts. A row that the branch inserted
before the backup and deleted before that old merge is inserted by the new one.
