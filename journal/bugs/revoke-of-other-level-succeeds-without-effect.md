# A REVOKE at another level succeeded without effect

Found by the access tester, a model. `REVOKE SELECT ON main.patients` from a holder of `main.*` returned OK, and the account kept its access.

**Cause.** A `REVOKE` is written whether or not the grant holds, since another administrator may have made it. Nothing compared it with the remaining grants.

**Fix.** It fails with error 1141, and names the grant, if the account lacked the named privilege at that level and has it at
another or through a role. Other remaining access, or a grant that this node does not know, gives a warning. So do `IF EXISTS` and `REVOKE ALL ON *.*`,
which MySQL accepts for any account.

**Test.** `TestRevokeReportsTheAccessThatRemains` and `TestFailedRevokeChangesNothing`.

**Cost.** Each `REVOKE` reads all grants once more; not measured.
