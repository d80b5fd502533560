# A commit made during a state sync could not be reverted

The property test of state syncs had shown it, and exempted such commits.

**Cause.** The commit is replayed on the joined row. The join can have removed the version that it supersedes, without a record, because the sender had pruned the commit that overwrote it. The replay then recorded no prior value.

**Fix.** The replay takes that version from the snapshot on which the join began. The property test has no exemption any more.

**Cost.** A replayed operation that lacks a version reads the row's history.

**Test.** `TestCommitDuringStateSyncCanBeReverted`, and `TestCollectionAndStateSyncNeverChangeTheResult`.
