# A dropped function kept its grants

The clients tester, a model, found it. A later function of the same name ran, as its definer, for the earlier grantee. Procedures behaved alike.

**Cause.** Grants are held by name, and no drop removed them.

**Fix.** A revocation by the `DROP` cannot work: any node or branch can drop a routine, and only an administrator signs grants. So a grant's setting lists the drops of that name which its author had seen, and
each node treats it as void after any other. `StoredObject.Origin` links a routine to the one that it continues, so `CREATE OR REPLACE` and a revert keep the grants. Drops of formats 1 to 4 void nothing.

**Cost.** As in MySQL, a migration or dump that drops and creates a routine must grant it again. While a grant on a stored routine exists, each command compares the catalog with the last one.

**Tests.** `TestDroppedRoutineLosesItsGrants`, `TestRoutineKeepsItsGrants`. `TestFunctionPrivileges` relied on the old grant, and now grants again.
