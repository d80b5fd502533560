# A scope's index misses a child that a separation has orphaned

**Found by** a survey of `TestPromisesHoldWithCrossReferences`, seed 100796. A laptop lacked its own visit, which a scan of the server selected for it.

**Cause.** A child of a collision has a `foreign_key` conflict. A separation makes it an orphan, which its author may hold, but leaves that conflict as it is. The parent was in the scope neither before nor after, so nothing marked the child.

**Fix.** Deciding a record with a separation marker also decides its children.

**Test.** That seed.
