# `restore` after `repair` omitted an unreadable child

The operations tester, a model, found it. A deletion cascades to a child, whose tombstone is unreadable on a laptop and collected on its peer.
After `repair --peer`, `restore` returned the parent alone and closed the conflict. It was a regression of keeping the history that a peer has collected.

**Cause.** Collection keeps the records of a parent and its children together, so `restore` takes a child without a record for another parent's. `repair` kept the parent's alone.

**Failed attempt.** Refusing in `checkChildrenKnown` for every pruned commit changed nothing, since a parent with its record skips that check.

**Fix.** `repair` gives such a child, deleted or set to NULL, a history record without values. That already refuses a restore, stays as long as the parent's record, and travels by state sync.

`TestRestoreIsRefusedWithoutTheHistoryOfAnUnreadableChild` shows it.

**Cost.** One more scan of the child tables in a repair whose peer has collected history; not measured. The refusal covers each parent of that deletion, since the child can be any one's.
