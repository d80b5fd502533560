# A backup that a bundle caught up before its first `serve` refused SQL

The operator tester, a model, noted it as a lead, and it repeated on running nodes.
Only another bundle, written after the start, ended the refusal.

**Cause.** `checkRestore` removed the backup's mark only after a sync over a link. The mark had no time by which to tell a bundle from before the restore from a later one.

**Fix.** The mark records when the backup first wrote a bundle. A bundle that was written later removes it, as a sync does.

`TestBackupCatchesUpByBundleBeforeItIsServed` shows it.

**Cost.** The mark has optional content. A command that is killed records nothing, and its exchange must be repeated.
