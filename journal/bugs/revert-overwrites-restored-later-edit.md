# A revert overwrote a later edit with an equal value

Found by the history tester, a model. A dose was set to 20, to 10 and to 20 again. A later mistake was reverted, and then the first commit.
The dose became 100, with no conflict.

**Cause.** A value that a revert had put back counted as the target's own if it was equal.

**Fix.** It must also have the target's origin. Only a version without one, from format 1 or a column's default, is still compared by value.

**Test.** `internal/testing/sim/testdata/revert_origins`, first scenario.

**Cost.** Not measured.
