# A collided visit blocks the merge of two patients of one clinic

**Found by** the laptops tester, a model, as a lead. Format 4 ran the merge.

**Cause.** A write of the owner key of a collision can mean either insert, so it opens the row to no scope, and was refused for that reason. That included a new parent in the same clinic.

**Fix.** It is allowed if both parents have the same root value. While the new parent is in a scope, each insert's own reference leads there through its former parent too, so the scope reads what it read before.

**Cost.** If the new parent is transferred before the collision is resolved, no scope has the row until then.

**Test.** `TestPatientMergeMovesCollidedVisitWithinClinic`.
