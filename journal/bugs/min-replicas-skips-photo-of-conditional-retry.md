# A conditional retry got OK while its photo was on one disk

**Found by** the `record` tester, a model. Under `mesh_min_replicas`, `INSERT ... WHERE NOT EXISTS` of a photo timed out. After another commit its retry matched nothing, and succeeded.

**Cause.** A write without an effect waited for the values of the heads, and not for those of their ancestors.

**First attempt.** A transaction that targets a table with lazy values, leaves it unchanged and assigns no value waits for all of the node's unconfirmed values. That missed a retry that also changes another row
of the table, and above one replica a value that one server has confirmed. It remains for a first attempt that ran without the variable.

**Fix.** A write under `mesh_min_replicas` records its values as awaited, with its commit, until a wait has found them on that many servers. Each such write to a table with lazy values waits for all awaited ones.

**Rejected.** Waiting for every value that the node has written: above one replica, each start would make the servers hash them all, and a backlog of ordinary photos would fail each edit of a caption.

**Cost.** One local key for each such photo, without an fsync of its own. After one photo has timed out, later writes to those tables wait for it too. Writes to other tables wait for none.

**Tests.** `TestConditionalRetryWaitsForUnconfirmedLazyValues`, `TestRetryWaitsForTheValuesOfAnUnacknowledgedWrite` and `min_replicas_skips_photo_of_mixed_retry.py`.
