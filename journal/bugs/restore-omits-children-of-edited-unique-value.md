# `restore` omitted the children of an edited UNIQUE value

Found by the merge tester, a model. The surviving edit had changed the value that the children referred to, and `restore` returned none of
them.

**Cause.** Children were searched only under the value that the parent shows afterwards.

**Fix.** They are searched under its last value too, and get the new one. If they cannot, the restore is refused. A child whose own key has
passed to another row since is still not returned.

**Rejected.** Returning them as `foreign_key` conflicts broke the rule that a resolution opens none, which `TestRandomHistories` checks.

**Test.** `internal/testing/sim/testdata/restores`, fifth scenario.

**Cost.** Not measured.
