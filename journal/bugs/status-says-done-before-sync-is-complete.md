# The status said "done" or `offline` after an incomplete sync

Found by the console tester, a model. `meshdb status` printed "Sending done" while lazy values remained. While a laptop only uploaded, the console printed "Receiving: done", and after that link the state was `offline`.

**Cause.** The command read only the backlog of commits. The problem `upload_only` was computed from the live links.

**Fix.** The command prints the values that are left. The problem is stored until a link downloads. A laptop that only uploads still does not learn that its server was revoked, because that record comes with a download; `meshdb sync` ends that.

**Test.** `TestScopedLaptopOfAnIsolatedServerOnlyUploadsToASubstitute`, `TestConsoleWarnsOfValuesThatHaveNotArrived`.
