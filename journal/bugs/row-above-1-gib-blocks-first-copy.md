# A row above 1 GiB fails each first copy (open)

**Found by** a reviewer, a model, in the manual's limits.

**How it shows.** One node refused to grow a row beyond about 512 MiB, with error 1197. So three nodes each wrote 420 MB to other columns of one row, and synced. A `join` then failed with `invalid snapshot`.
That run took over 2 minutes and 6 GB on the server, so it is no script of CI.

**Cause.** A state sync sends a row in one block, whose values are limited to 1 GiB.

**Attempt.** With a limit of 2 GiB the same `join` succeeded. That only moves the limit: the receiver folds a row as one entry, whose length has 31 bits. It was not kept.
A fix must send and fold large values apart from their row, as the archive's parts are. That was not built. The schema history has [the same limit](schema-history-blocks-state-sync.md), and every node holds it in memory.

**Remedy.** Overwrite or resolve some of the values, and run `gc`. The policy `lazy` keeps such values out of the row.
