# Two kinds of restored backup served obsolete rows at once

The second operator tester, a model, served a backup of format 1, and one from before the cluster's first enrolment, with no peer in reach. Both
answered SQL without waiting for their lost commits.

Format 1 wrote no mark. Such a backup is now recognized by the files of a checkpoint that nothing has opened;
`TestServedBackupOfEachFormatWaitsForItsLostCommits` in `test/compatibility` shows it. One that the old release has opened, as its `verify`
does, looks like any data directory.

The second kind is fixed only if the node is served with a `--peer`. Otherwise its files are those of a single node's backup. Refusing SQL there
would make every restore of a single node wait for a peer that does not exist.
`TestBackupFromBeforeTheFirstEnrolmentWaitsOnlyIfServedWithAPeer` in `internal/app/node` shows both outcomes.

An independent tester, a model, confirmed that the first half of the case expects what a node cannot know: such a backup looks like that of a node
that never had a peer.
