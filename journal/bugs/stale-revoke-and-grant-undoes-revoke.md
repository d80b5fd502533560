# A stale node's REVOKE and GRANT undid a REVOKE

Found by the operator tester, a model. A `GRANT` that had not seen a `REVOKE` survived it, if its own node had first run a later `REVOKE`, as a script does that resets privileges.

**Cause.** Both revocations wrote one setting, and the later write hid the earlier.

**Fix.** Each node writes a version of its own. A `GRANT` writes one setting for each version that it has seen, and the grant holds while every current version has one. So it stands if both nodes revoke and grant it, and not if one only revokes it.

**Test.** `TestConcurrentGrantsAndRevocations`.

**Cost.** The keys of format 3 change. A grant has one setting for each administrator that has revoked it or all of its account's privileges. Speed was not measured.
