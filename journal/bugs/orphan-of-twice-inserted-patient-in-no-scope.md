# The orphan of a patient with two inserts was in no scope

**Found by** the scoped simulator. A clinic's laptop lacked the orphaned visit of its own deleted patient, and so inserted that visit's key again.

**Cause.** A deleted row passed its scope to orphans only if it had one insert, because two can be the patients of two clinics.

**Fix.** It also does if the scope may read each of its inserts, and none was separated.

**Test.** `TestOrphanFollowsDeletedParentWithTwoInserts`.
