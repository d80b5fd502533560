# A child's conflict showed the new key of a parent that the account cannot read

**Found by** the privileges tester, a model, as a lead.

**Symptom.** With `SELECT` only on visits, `mesh_conflicts` gave the patient's new primary key as `moved_to`.

**Cause.** Only the conflict's own table was authorized.

**Fix.** Without `SELECT` on the parent, the detail omits its keys and values. The API's listings need the whole database.

**Test.** `TestConflictShowsNewKeyOnlyOfReadableParent`.

**Cost.** Each `foreign_key` detail is parsed once more.
