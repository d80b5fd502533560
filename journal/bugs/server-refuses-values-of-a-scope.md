# A server permanently refused photos to the scope that showed them

**Found by** the values tester, a model; the revert was a known issue.

**How it showed.** No scoped node could fetch a photo whose writer was later invited as scoped, whose supplier record a restore had lost, or which a scoped `UPDATE` of a collision or a
`revert --allow-missing-values` had repeated.

**Cause.** A reference by a node that is scoped now counted only if that node had proved that it had the bytes, and it sent a proof only once.

**Fix.** A commit counts as a full node's if its name has a full enrolment and no scope's author setting precedes it. A reference also counts if the row's history has a proved version of the value, and nothing of the row
is withheld from the reader. Before a collection removes that history, the writer becomes a supplier. A server asks for a missing proof when a confirmed value is offered.

**Rejected.** Trusting any earlier version of the record: an insert that collides with another scope's row would then unlock that row's photo.

**Cost.** A full node with scoped members scans its references once more in each collection. One flag in `ValueAnswer`.

**Test.** `TestScopedNodesReadValuesOfEveryLegitimateWriter`.
