# A child of a collision reached the scope of the row that kept the key

**Found by** the scoped simulator. A server added a result under a visit with two clinics' inserts, while another separated them. The result was in a conflict, since it could be of either, but one clinic got it.

**Cause.** Access ignored the separated inserts that a child's author had seen.

**Fix.** Such a child is in no scope until its conflict is resolved.

**Test.** `TestChildOfBothInsertsStaysWithheldAfterConcurrentSeparation`.
