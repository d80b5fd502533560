# The log ignored its filter by application user

`GET /commits?user=`, `meshdb log --user` and the console's History listed every commit.

**Cause.** The handler did not read the parameter, and a `GET` ignores unknown ones. The test only checked that the user's commit was among the results.

**Fix.** It reads the parameter.

**Test.** `TestConflictsByAuthorOverHTTPAndCommands` counts the results.
