# `repair` loses a deletion against two `REPLACE` statements

**Found by** the tester of upgrades, a model. A laptop deleted a row offline, and was repaired. The server had saved that row twice with `REPLACE`. The row returned on both nodes without a conflict.
A salvaged deletion of a renumbered row also opened a conflict that had no other side.

**Cause.** A deletion hides all later generations of its key until an insert closes its range. A peer can have received the original and reused the key, which closes only the original.
So `repair` limited its copy to one generation, and added a pending deletion of the next. Nothing covered the generation after that.

**Fix.** The copy keeps its range, and has a flag. A closed deletion of the same origin shows that an insert had seen the original, and then the copy hides no later row. That rule existed for the
opposite order, an original that arrives after its closed copy.

**Failed attempt.** An open copy without the flag hid the peer's new row until the repaired node had restored it.

**Cost.** One flag of the presence value. A key that a peer has reused no longer opens a conflict. If the peer has reverted the original and then replaced the row, a conflict holds that row until the repaired node has synced.

**Tests.** `TestSalvagedDeletionHidesOnlyConcurrentRows`; the scripts `repair_loses_deletion_against_two_replaces` and `repair_opens_conflict_for_deletion_of_renumbered_row`.
