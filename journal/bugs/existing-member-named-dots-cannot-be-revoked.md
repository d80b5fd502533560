# An existing member named `..` could not be revoked

Found by the operator tester, a model. New members cannot have the names `.` and `..`, but one that an earlier release enrolled can.

**Cause.** `members revoke` put the name in a URL path, which the router cleans.

**Fix.** The command escapes the dots.

**Test.** `TestRevocationReachesMembersNamedWithDots`.

**Cost.** None.
