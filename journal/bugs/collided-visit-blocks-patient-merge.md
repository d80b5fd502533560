# A collided visit blocks the merge of two patients of one clinic

**Found by** the laptops tester, a model, as a lead. Format 4 ran the merge.

**Cause.** A write of the owner key of a collision can mean either insert, so it opens the row to no scope, and was refused for that reason. That included a new parent in the same clinic.

**Failed attempt.** The move was allowed if both parents had the same root value, and each insert kept its own reference. A tester of the fix, a model, then transferred the former parent: the visit followed it to another clinic,
with its later edits. The change was undone, so the merge is still refused until the collision is resolved. A fix must make the move replace the inserts' references.

**Test.** `moved_collision_follows_former_parent.py` shows that leak, and `collided_visit_blocks_patient_merge.py` the refusal.
