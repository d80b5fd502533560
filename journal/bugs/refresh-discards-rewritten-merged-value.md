# A refresh discarded a branch's write of a value that it had merged before

The intent oracle found it (`-survey keys`, seed 12023736): a merge dropped the dose that a key update had repeated with its group. A model then showed it in plain use. A branch set a phone, merged,
changed it, merged, and reverted that change. After a refresh, the merge omitted the revert, and a second refresh removed it from the branch. No conflict opened.

**Cause.** A refresh composes the unmerged work in one commit, whose versions keep their origins. One whose origin a merge covers counted as delivered by another copy of the branch, even if that merge preceded the refresh.

**Fix.** Only a merge that the branch's base lacks can have delivered part of that commit.

**Test.** `internal/testing/sim/testdata/merged_reverts`.
