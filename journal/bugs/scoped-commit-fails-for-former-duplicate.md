# A scoped laptop's COMMIT failed with error 1213 at every retry

**Found by** the scoped simulator. A patient shared a `UNIQUE` value with an outside row. The laptop changed the value, and later changed it back.

**Cause.** The record keeps its verdict until the next download. The statement found no duplicate among the laptop's rows, but the verdict reopened the conflict at `COMMIT`, which took that for a concurrent commit's.
A verdict of a foreign key did the same to a reference that was written again.

**Fix.** The statement that takes the value again is refused, with error 1290, as a full node refuses it with 1062. The reference commits, as on a full node.

**Cost.** One more read for an update of a `UNIQUE` value on a scoped node. The laptop lists that reference's conflict until its next download.

**Tests.** `TestReturnToUniqueValueOfOutsideRowIsRefusedByItsStatement`, `TestReturnToReferenceOfVerdictCommits`.
