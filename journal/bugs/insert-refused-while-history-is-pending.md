# An insert without foreign key checks was refused while history was pending

`TestBackfillRebuildsTheHistoryOfRandomFleets` failed in CI after the fix that lets a reloaded parent adopt its children.

**Cause.** That fix asks whether the parent's deletion had seen the child, and reads the log for it. After a state sync the log can have a gap, and the error reached the client.

**Fix.** Only the ancestors up to the gap count. If they do not show that the deletion saw the child, the child stays in its conflict.
