# `repair` listed one lost commit of eleven as the whole loss

The operator tester, a model, truncated the write-ahead log before the start of a later epoch. The watermark names only the last commit, and
only the lost record of its epoch names the one before. `repair` listed the last epoch, and claimed that the list was complete.

It admitted unknown losses for such an epoch only when it rebuilt the store from nothing. It now does so after a rollback too,
unless the files name as many commits as the watermark counted. The first attempt lacked that exception, and made an offline laptop refuse SQL after a
complete repair. `TestLossOfAWholeEpochAdmitsUnknownLosses` in `internal/recovery/repair` shows it. The earlier commits cannot be named, since no file mentions them.
Without `--peer`, the node then answers no SQL until it has synced or an operator accepts the loss.

**Cost.** Not measured.
