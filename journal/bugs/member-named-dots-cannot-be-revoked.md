# A member named `..` could not be revoked

The second operator tester, a model, invited a member of that name. The request that revokes it has the name in its path, which the router cleans.

`init` and `invite` now refuse `.` and `..`. Existing certificates with those names stay valid, and the client escapes the dots of the path, so that such a member can be revoked.
`TestMemberNameMustFitAURLPath` and `TestRevocationReachesMembersNamedWithDots` in `test/e2e` show it. The fix has no other cost.
