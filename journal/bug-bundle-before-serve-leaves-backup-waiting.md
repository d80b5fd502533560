# A backup that a bundle caught up before its first `serve` refused SQL

The operator tester, a model, noted it as a lead, and it repeated on running nodes.
Only another bundle, written after the start, ended the refusal.

**Cause.** `checkRestore` removed the backup's mark only after a sync over a link. The mark had no time by which to tell a bundle from before the restore from a later one.

**Fix.** The mark records when the backup first wrote a bundle, and each member that it has caught up with, by a link or a later bundle. `serve` carries those members
into the loss, so [one rule](bug-stale-peer-ends-lost-commits.md) ends the wait before and after the start. One sync with a stale laptop no longer removes the mark.

`TestBackupCatchesUpBeforeItIsServed` shows it. The first script exchanged bundles with one of two laptops, which that rule does not accept; it passes with an exchange with each.

**Cost.** The mark has optional content. A command that is killed records nothing, and its exchange must be repeated.
