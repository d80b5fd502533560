# A cascade gave a clinic another patient's allergy

**Found by** the scoped simulator. Two clinics' patients had one key, and each got an allergy with one name, so those were one row too. After `separate`, a key update of one patient cascaded to that row.

**Cause.** A write of the owner key that has seen several inserts opens none, but that rule excepted keys within the primary key, so that a merge or renumbering keeps a collided child in its scope.

**Fix.** The exception holds only if all those inserts meant the same parent.

**Cost.** After such a cascade the row is in no scope until it is resolved, also if its parents were equal concurrent inserts.

**Tests.** `TestCascadeOpensNoAllergyOfAnotherPatient`, `TestCascadeKeepsBothInsertsOfOnePatientsAllergyInScope`.
