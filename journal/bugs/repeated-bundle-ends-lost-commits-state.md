# An old bundle ended the lost-commits state

The sync tester, a model, found it. Any bundle that applied counted as having caught up, so a served backup answered SQL without its own acknowledged row.

A bundle now counts only if it brings the commits that a peer had named, or is its writer's newest and was written after the node learned of the loss, allowing for the clock difference seen on their last link. The header gained the time as an optional field. `TestOnlyABundleFromAfterALossEndsIt` shows it. A bundle that was already on its way when the backup was served no longer makes the node ready, and neither does one from a clock that is far behind; the next bundle or `accept-loss` does.

**Cost.** Not measured.
