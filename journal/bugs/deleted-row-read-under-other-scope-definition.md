# A deleted patient's orphans reach another scope

**Found by** the scopes tester, a model. It followed a new `ENUM` label, another root column or another owner key. After a retype, a scope lost its deletion markers.

**Cause.** A deletion recorded key components, without the column or type that they were encoded for.

**Fix.** It records the value and a hash of its column. The value is converted as a cell is, and one of another column grants nothing. An owner of format 4 counts only if the definition has never changed.

**Cost.** By the encoding, 7 more bytes for a deleted root row and up to 12 for a child, in clusters with scopes.

**Test.** `TestDeletedRowKeepsItsScopeAfterDefinitionChanges`, `TestHiddenRowDoesNotFollowValueOfFormerOwnerKey`, `TestOwnerOfFormat4DecodesWithoutColumns`.
