# A `BEFORE UPDATE` trigger bypassed `ON UPDATE CURRENT_TIMESTAMP`

It was a tester's lead, which a model confirmed against MariaDB. If only the trigger changed the row, the timestamp stayed. If the trigger undid the statement's change, the timestamp moved and the row counted as changed.

**Cause.** The timestamp was decided once, before the triggers.

**Fix.** It is decided again after them, for `UPDATE` and upserts. A column that any of those triggers can assign keeps the first decision, because the trigger may have set it on purpose.

**Test.** `TestUpdateTimeFollowsBeforeTriggers`.

**Cost.** One more comparison of the row, in tables with triggers. Not measured.
