# A backup that a bundle caught up before its first `serve` refuses SQL

Open. The operator tester, a model, noted it as a lead, and it repeated on running nodes.
Another bundle, written after the start, ends the refusal.

**Cause.** `checkRestore` removes the backup's mark only after a sync over a link.

**No fix was tried.** It must tell a bundle from before the restore from a later one, and the mark has no time of the restore.

[`bundle_before_serve_leaves_backup_waiting.py`](../test/knownbugs/testdata/bundle_before_serve_leaves_backup_waiting.py) shows it.
