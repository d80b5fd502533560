# A member named `..` could not be revoked

The second operator tester, a model, invited a member of that name. The request that revokes it has the name in its path, which the router cleans.

`init` and `invite` now refuse `.` and `..`. Existing certificates with those names stay valid, so such a member still cannot be revoked by name.
`TestMemberNameMustFitAURLPath` in `test/e2e` shows it. The fix has no other cost.
