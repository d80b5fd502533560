# A collided visit blocked the merge of two patients of one clinic

**Found by** the laptops tester, a model, as a lead. Format 4 ran the merge.

**Cause.** A write of the owner key of a collision can mean either insert, so it opens the row to no scope, and was refused for that reason. That included a new parent in the same clinic.

**Failed attempt.** The move was allowed if both parents had the same root value. But an update of a collision keeps each replaced value as a pending copy. A tester of the fix, a model, then transferred the former parent: the visit
followed it to another clinic, with its later edits.

**Fix.** If all inserts have one parent, and the new one has the same root value, the commit replaces the update and those copies by one reference for each insert. No merge rule changes, and `separate` still works.

**Cost.** A commit to a table with a collision is read once more. The move is still refused for an owner key of several columns, a parent in a collision, or one that the same transaction inserts.

**Tests.** `TestCollisionMovesToAnotherParentOfItsScope`, `collided_visit_blocks_patient_merge.py`, and `moved_collision_follows_former_parent.py` for that leak.
