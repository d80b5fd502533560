# A conditional retry got OK while its photo was on one disk

**Found by** the `record` tester, a model. Under `mesh_min_replicas`, `INSERT ... WHERE NOT EXISTS` of a photo timed out. After another commit its retry matched nothing, and succeeded.

**Cause.** A write without an effect waited for the values of the heads, and not for those of their ancestors.

**Fix.** A transaction that targets a table with lazy values, leaves it unchanged and assigns no value waits for all of the node's unconfirmed values. Writes to other tables wait for none.

**Cost and limits.** Such a write can time out for an unrelated photo. Above one replica, it does not cover a value that one server has confirmed. Nor does it cover a retry that also changes another row of that table.

**Test.** `TestConditionalRetryWaitsForUnconfirmedLazyValues`.
